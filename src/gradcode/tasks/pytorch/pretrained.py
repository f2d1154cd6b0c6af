"""The files with which from_pretrained of transformers or peft loads an export."""

import sys
import tempfile
from copy import deepcopy
from pathlib import Path
from typing import Any


def _is_instance(module: object, package: str, class_name: str) -> bool:
    return package in sys.modules and isinstance(module, getattr(sys.modules[package], class_name))


def list_pretrained_files(module: Any) -> dict[str, bytes]:
    """Return an adapter, or the configuration that goes with the export's model.safetensors."""
    with tempfile.TemporaryDirectory() as directory:
        if _is_instance(module, "peft", "PeftModel"):
            module.save_pretrained(directory)
            Path(directory, "README.md").unlink(missing_ok=True)  # An empty model card.
        elif _is_instance(module, "transformers", "PreTrainedModel"):
            config = deepcopy(module.config)
            config.architectures = [type(module).__name__]
            config.save_pretrained(directory)
            if module.can_generate():
                module.generation_config.to_json_file(Path(directory, "generation_config.json"))
        paths = [path for path in sorted(Path(directory).rglob("*")) if path.is_file()]
        return {str(path.relative_to(directory)): path.read_bytes() for path in paths}
