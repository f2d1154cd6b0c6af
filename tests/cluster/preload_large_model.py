"""Imported by the fork server. A small model takes the code paths of the largest ones."""

from promises.preload import note_feature, select_huge_model_paths

from gradcode.protocol.evidence.recomputer import Recomputer
from gradcode.protocol.worker.core import WorkerCore
from gradcode.testing.history.nodes import wrap_function
from gradcode.training import optimizer

TRUSTED_SHARD_COUNT = 2


def note_streamed_part(_, step, destination, message, payload=b""):
    if any(step.streamed_parts.values()):
        note_feature("streamed part")


select_huge_model_paths()
wrap_function(WorkerCore, "send_frame", note_streamed_part)
wrap_function(optimizer, "UndoRecord", lambda *_: note_feature("shared moments"))
# The measured capacity depends on the machine's load. With this one, leader and workers both audit.
Recomputer.count_shards = lambda *_: TRUSTED_SHARD_COUNT
