"""Creates a large prepared dataset of synthetic history, and serves a directory over HTTP.

    python benchmarks/dataset_store.py create DIRECTORY [--series N] [--days N]
    python benchmarks/dataset_store.py serve DIRECTORY [--host H] [--port N] [--delay-ms N]

The defaults of `create` give 2.1 GB, and the same digest on every machine with the same NumPy.
`serve` answers range requests, in one process per core.
"""

import argparse
import asyncio
import multiprocessing
import subprocess
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path
from socket import create_server

import uvloop
from aiohttp import web

from gradcode.common.parallel import get_core_count
from gradcode.ingest.synthetic import BATCH_ROW_COUNT, generate_batch, write_history

BATCHES_PER_FILE = 16


def write_lanes(directory, series_count, day_count, batches):
    tables = (generate_batch(lanes, series_count, day_count, 0, False) for lanes in batches)
    write_history(Path(directory, f"{batches[0].start:09}.parquet"), tables)


def create_dataset(location, series_count, day_count):
    lanes, size = range(series_count), max(BATCH_ROW_COUNT // day_count, 1)
    batches = [lanes[start : start + size] for start in lanes[::size]]
    files = [batches[i : i + BATCHES_PER_FILE] for i in range(0, len(batches), BATCHES_PER_FILE)]
    location.parent.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=location.parent) as table:
        with ProcessPoolExecutor(get_core_count()) as executor:
            list(executor.map(partial(write_lanes, table, series_count, day_count), files))
        subprocess.run([sys.executable, "-m", "gradcode", "prepare", table, location], check=True)


def run_server(directory, listener, delay_seconds):
    async def send_file(request):
        await asyncio.sleep(delay_seconds)
        return web.FileResponse(directory / request.match_info["path"])

    application = web.Application()
    application.router.add_get(r"/{path:dataset\.json|blobs/[0-9a-f]+}", send_file)
    loop = uvloop.new_event_loop()
    web.run_app(application, sock=listener, backlog=4096, access_log=None, print=None, loop=loop)


@contextmanager
def serve_dataset(directory, address, delay_seconds, process_count):
    """Yield the port and the server processes, which share one listening socket."""
    with create_server(address, backlog=4096) as listener, ExitStack() as stack:
        arguments = directory, listener, delay_seconds
        context = multiprocessing.get_context("fork")
        processes = [
            context.Process(target=run_server, args=arguments) for _ in range(process_count)
        ]
        for process in processes:
            process.start()
            stack.callback(process.kill)
        yield listener.getsockname()[1], processes


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("command", choices=["create", "serve"])
    parser.add_argument("directory", type=Path)
    parser.add_argument("--series", type=int, default=720_000)
    parser.add_argument("--days", type=int, default=1460)
    parser.add_argument("--host", default="127.0.0.1", help="0.0.0.0 serves other machines")
    parser.add_argument("--port", type=int, default=8000)
    parser.add_argument("--delay-ms", type=float, default=0, help="added to each request")
    arguments = parser.parse_args()
    if arguments.command == "create":
        create_dataset(arguments.directory, arguments.series, arguments.days)
        return
    settings = (arguments.host, arguments.port), arguments.delay_ms / 1000, get_core_count()
    with serve_dataset(arguments.directory, *settings) as (port, processes):
        print(f"Serving {arguments.directory} on port {port}", flush=True)
        for process in processes:
            process.join()


if __name__ == "__main__":
    main()
