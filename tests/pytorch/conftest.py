from importlib import import_module
from importlib.util import find_spec

if find_spec("torch"):
    import_module("gradcode.tasks.pytorch.inputs")  # Selects the kernels before any operator runs.
else:
    collect_ignore_glob = ["test_*.py"]
