"""One rank of the peers' trainer. On rank 1, the background thread's store replies late."""

import os
import time

import torch.distributed as dist

from benchmarks.peers import trainer

DELAY_SECONDS = 0.3  # Many steps of the tests' model.
clone_store = dist.PrefixStore.clone


class DelayedStore:
    def __init__(self, store):
        self._store = store

    def __getattr__(self, name):
        def call_with_delay(*arguments):
            result = getattr(self._store, name)(*arguments)
            time.sleep(DELAY_SECONDS)
            return result

        return call_with_delay


if os.environ["RANK"] == "1":
    dist.PrefixStore.clone = lambda store: DelayedStore(clone_store(store))
trainer.main()
