"""Imported by the process that forks the nodes of a FaultRun."""

import os
from pathlib import Path

from history import planted_bugs

from gradcode.testing.history.nodes import record_nodes

record_nodes(Path(os.environ["HISTORY_DIRECTORY"]), max_bytes=2**30)
for function_name in os.environ["PLANTED_BUGS"].split():
    getattr(planted_bugs, function_name)()
