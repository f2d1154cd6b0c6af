"""Compares a PyTorch model with the warm start of its night, each under its own code.

A cluster does not run the code of a warm start. So after a change of the code, the job has no
previous_model_wape, and its gate has not compared the new model with the published one.
"""

import json
from pathlib import Path

from gradcode.client.provenance import read_provenance
from gradcode.errors import GradcodeError
from gradcode.night.commands import logger
from gradcode.night.forecasts import run_predict
from gradcode.night.options import NightOptions
from gradcode.schema.config import DataConfig
from gradcode.schema.job_rules import get_job_rules
from gradcode.tasks.forecast_model import TORCH_DESCRIPTION_FILE


def _read_model_code(model: Path) -> object:
    """Return the call and the shipped files of a PyTorch export, or None for another export."""
    if not (path := model / TORCH_DESCRIPTION_FILE).exists():
        return None
    description = json.loads(path.read_bytes())
    names = description["file_name"], *description.get("module_files", ())
    files = {name: (model / name).read_bytes() for name in names}
    return description["function_name"], description["arguments"], files


def _has_trained_on_holdout(model: Path) -> bool:
    provenance = read_provenance(str(model))
    return bool(provenance and get_job_rules(provenance.revision).holds_out_newest_horizon)


def compare_changed_model(
    options: NightOptions, data: DataConfig, dataset: str, model: Path, previous_model: Path
) -> dict[str, float]:
    """Return the holdout's validation_wape and previous_model_wape, if PyTorch code differs.

    Both are omitted if previous_model cannot forecast the targets of model.
    """
    code, previous_code = _read_model_code(model), _read_model_code(previous_model)
    if code is None or previous_code in (None, code) or _has_trained_on_holdout(previous_model):
        return {}
    output, scores = model.with_name(".holdout.json"), []
    for path in (model, previous_model):
        errors: list[str] = []
        inputs = options, data, path, dataset, output
        status = run_predict(*inputs, "--score-holdout", on_error=errors.append)
        if status:
            message = ": ".join(
                [f"cannot score {path} on the holdout: exit status {status}", *errors]
            )
            advice = ". To publish without that comparison, delete the link `current` and run again"
            raise GradcodeError(message if path == model else message + advice)
        scores.append(json.loads(output.read_bytes()))
        output.unlink()
    if not scores[0]:
        raise GradcodeError(f"cannot score {model} on the holdout: it does not fit the dataset")
    if not scores[1] or scores[0]["target_count"] != scores[1]["target_count"]:
        logger.warning("night: %s forecasts other targets, so it is not compared", previous_model)
        return {}
    return {"validation_wape": scores[0]["wape"], "previous_model_wape": scores[1]["wape"]}
