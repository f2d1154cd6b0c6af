"""Counts what one site reads from a dataset's store, without and with hosted relays.

The disk cache is off, as if the dataset were too large for it. All workers sign every shard.
"""

import argparse
import os
import tempfile
import threading
from contextlib import suppress
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from gradcode import Client
from gradcode.data.disk_cache import SIZE_VARIABLE
from gradcode.job_file import load_job_config
from gradcode.nodes.local_cluster import LocalCluster

WORKER_COUNT, WARMUP_STEP_COUNT = 11, 5


class CountingHandler(SimpleHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def handle(self):
        with suppress(ConnectionError):  # The nodes are killed at the end of a run.
            super().handle()

    def log_message(self, *_):
        pass

    def copyfile(self, source, outputfile):
        self.server.response_sizes.append(self.connection.sendfile(source))


class CountingStore(ThreadingHTTPServer):
    request_queue_size = 1024

    def __init__(self, directory):
        super().__init__(("127.0.0.1", 0), partial(CountingHandler, directory=directory))
        self.response_sizes = []


def measure_job(store, step_count, has_relays):
    settings = [
        f"data.path=http://127.0.0.1:{store.server_address[1]}",
        "model.parameters=2000000",
        "training.batch_size=544",
        f"training.steps={WARMUP_STEP_COUNT + step_count + 1000}",
        "coding.trusted_audits=false",
    ]
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(Path(directory, "run"), WORKER_COUNT, hosted_relays=has_relays) as cluster,
    ):
        client = Client(cluster.directory, timeout=300)
        client.submit(load_job_config(None, settings), WORKER_COUNT)
        next(client.watch_versions(first=WARMUP_STEP_COUNT))
        store.response_sizes.clear()
        record = next(client.watch_versions(first=WARMUP_STEP_COUNT + step_count))
        sizes = list(store.response_sizes)
    print(
        f"{'relays' if has_relays else 'direct'}: {len(sizes) / step_count:.1f} requests and "
        f"{sum(sizes) / step_count / 1e6:.1f} MB per step, digest {record.model_digest[:12]}",
        flush=True,
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dataset", help="the directory of a prepared dataset")
    parser.add_argument("--steps", type=int, default=20)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    os.environ[SIZE_VARIABLE] = "0"
    with CountingStore(arguments.dataset) as store:
        threading.Thread(target=store.serve_forever, daemon=True).start()
        for has_relays in (False, True) * arguments.repeats:
            measure_job(store, arguments.steps, has_relays)


if __name__ == "__main__":
    main()
