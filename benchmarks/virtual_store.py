"""Serves a prepared dataset of terabytes, whose blobs are generated on demand.

    python benchmarks/dataset_store.py create TEMPLATE --series 100000
    python benchmarks/virtual_store.py TEMPLATE [--terabytes N] [--host H] [--port N] [--delay-ms N]

The dataset repeats the groups of TEMPLATE, ids included. Every blob of a repetition ends with that
repetition's index, so all digests differ and no cache serves one repetition from another.
GET /usage returns the requests and bytes served so far.
"""

import argparse
import asyncio
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from multiprocessing import get_context

import msgspec
import numpy as np
import uvloop
from aiohttp import web
from blake3 import blake3
from msgspec import msgpack
from msgspec.structs import replace

from gradcode.common.hashing import compute_digest
from gradcode.common.parallel import get_core_count
from gradcode.dataset.groups import (
    PAGE_GROUP_COUNT,
    GroupHeader,
    Page,
    read_page,
    split_digests,
)
from gradcode.dataset.manifest import POINTER_FILE
from gradcode.dataset.reader import find_dataset, read_pointer

REPETITIONS_PER_TASK = 64


def extend_array(data):
    """Return a short msgpack array with room for one more element, which readers ignore."""
    return bytes([data[0] + 1]) + data[1:] + b"\xce"


class Template:
    """A repetition has, for each group in turn, its series list, its blocks and its header."""

    def __init__(self, location):
        dataset = find_dataset(location)
        read_blob, self.manifest = dataset.read_blob, dataset.manifest
        self.entries = [e for page in self.manifest.pages for e in read_page(read_blob, page)]
        self.prefixes, self.headers = [], {}  # By the index of a blob.
        for entry in self.entries:
            header = msgpack.decode(read_blob(entry.header_digests.hex()), type=GroupHeader)
            digests = entry.series_digests + b"".join(block.digests for block in header.blocks)
            self.prefixes += [extend_array(read_blob(digest)) for digest in split_digests(digests)]
            self.headers[len(self.prefixes)] = header
            self.prefixes.append(b"")
        self._hashers = [blake3(prefix) for prefix in self.prefixes]

    def compute_digest(self, repetition, index):
        if index in self.headers:
            return blake3(self.create_blob(repetition, index)).digest()
        return self._hashers[index].copy().update(repetition.to_bytes(4)).digest()

    def create_blob(self, repetition, index):
        if (header := self.headers.get(index)) is None:
            return self.prefixes[index] + repetition.to_bytes(4)
        blocks = [
            replace(block, digests=self.compute_digest(repetition, block_index))
            for block_index, block in enumerate(header.blocks, index - len(header.blocks))
        ]
        return msgpack.encode(replace(header, blocks=blocks))


def index_repetitions(location, repetitions):
    """Return the first 8 bytes of each blob's digest, and the entries of the groups."""
    template, keys, entries = Template(location), [], []
    for repetition in repetitions:
        digests = [template.compute_digest(repetition, i) for i in range(len(template.prefixes))]
        keys.append(np.frombuffer(b"".join(digests), np.uint64)[::4].copy())
        for entry, (index, header) in zip(template.entries, template.headers.items(), strict=True):
            series_digest = digests[index - len(header.blocks) - 1]
            entries.append(
                replace(entry, series_digests=series_digest, header_digests=digests[index])
            )
    return np.concatenate(keys), entries


class VirtualDataset:
    def __init__(self, location, byte_count):
        self._template = template = Template(location)
        template_size = sum(map(len, template.prefixes))
        repetitions = range(max(round(byte_count / template_size), 1))
        self.size, self._documents = len(repetitions) * template_size, {}
        size = max(-(-len(repetitions) // get_core_count()), REPETITIONS_PER_TASK)
        tasks = [repetitions[start : start + size] for start in repetitions[::size]]
        with ProcessPoolExecutor(len(tasks), get_context("spawn")) as executor:
            keys, entry_lists = zip(
                *executor.map(partial(index_repetitions, location), tasks), strict=True
            )
        self._keys = np.concatenate(keys)
        self._order = self._keys.argsort()
        entries, pages = [entry for part in entry_lists for entry in part], []
        for start in range(0, len(entries), PAGE_GROUP_COUNT):
            page = entries[start : start + PAGE_GROUP_COUNT]
            series_count = sum(entry.series_count for entry in page)
            pages.append(Page(self._add_document(msgpack.encode(page)), series_count))
        self.manifest = replace(
            template.manifest,
            pages=tuple(pages),
            series_count=template.manifest.series_count * len(repetitions),
            target_count=template.manifest.target_count * len(repetitions),
        )
        self.digest = self._add_document(msgspec.json.encode(self.manifest))
        self.pointer = msgspec.json.encode(replace(read_pointer(location), manifest=self.digest))

    def _add_document(self, data):
        self._documents[digest := compute_digest(data)] = data
        return digest

    def read_blob(self, digest):
        """Return None if the dataset has no such blob."""
        if digest in self._documents:
            return self._documents[digest]
        key = np.frombuffer(bytes.fromhex(digest), np.uint64)[0]
        position = min(self._keys.searchsorted(key, sorter=self._order), len(self._keys) - 1)
        if self._keys[number := int(self._order[position])] != key:
            return None
        return self._template.create_blob(*divmod(number, len(self._template.prefixes)))


def create_application(dataset, delay_seconds):
    usage = {"requests": 0, "bytes": 0}

    async def send_blob(request):
        await asyncio.sleep(delay_seconds)
        if (data := dataset.read_blob(request.match_info["digest"])) is None:
            raise web.HTTPNotFound
        usage["requests"] += 1
        usage["bytes"] += len(data)
        return web.Response(body=data)

    async def send_pointer(_):
        return web.Response(body=dataset.pointer)

    async def send_usage(_):
        return web.json_response(usage)

    application = web.Application()
    application.router.add_get(r"/blobs/{digest:[0-9a-f]{64}}", send_blob)
    application.router.add_get(f"/{POINTER_FILE}", send_pointer)
    application.router.add_get("/usage", send_usage)
    return application


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("template")
    parser.add_argument("--terabytes", type=float, default=3)
    parser.add_argument("--host", default="127.0.0.1", help="0.0.0.0 serves other machines")
    parser.add_argument("--port", type=int, default=8000)
    parser.add_argument("--delay-ms", type=float, default=0, help="added to each request")
    arguments = parser.parse_args()
    dataset = VirtualDataset(arguments.template, arguments.terabytes * 1e12)
    series_count = dataset.manifest.series_count
    print(f"Serving {dataset.size / 1e12:.3f} TB of {series_count:,} series", flush=True)
    application = create_application(dataset, arguments.delay_ms / 1000)
    options = {"backlog": 4096, "access_log": None, "print": None, "loop": uvloop.new_event_loop()}
    web.run_app(application, host=arguments.host, port=arguments.port, **options)


if __name__ == "__main__":
    main()
