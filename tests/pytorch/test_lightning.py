import runpy
from importlib.util import find_spec
from pathlib import Path

import pytest
import torch
from torch.utils.data import DataLoader
from torch_jobs import (
    compute_gradient,
    draw_indices,
    load_task,
    prepare_job,
    train_job,
    write_history,
)

from gradcode.errors import InputError
from gradcode.tasks.pytorch.predict import write_torch_forecasts
from gradcode.torch import read_state_dict

pytestmark = pytest.mark.skipif(not find_spec("lightning"), reason="needs lightning")
MODELS_FILE = Path(__file__).with_name("lightning_models.py")
STEP_COUNT = 20


def prepare_classifier(directory, fault=None, function="create_classifier"):
    training = {"batch_size": 256, "steps": STEP_COUNT}
    arguments = fault and {"fault": fault}
    return prepare_job(directory, function, arguments, file=MODELS_FILE, training=training)


@pytest.mark.filterwarnings("ignore")
def test_job_trains_the_weights_that_the_trainer_does(tmp_path):
    spec = prepare_classifier(tmp_path)
    task, weights = train_job(spec, tmp_path / "model")
    models = runpy.run_path(MODELS_FILE)

    class JobBatches(models["Points"]):
        def train_dataloader(self):
            start, length = self.trainer.global_step + 1, models["EPOCH_LENGTH"]
            batches = [draw_indices(spec, start + index, 500) for index in range(length)]
            return DataLoader(self.datasets[0], batch_sampler=batches)

    module, initial = models["Classifier"](), torch.from_numpy(task.create_weights())
    torch.nn.utils.vector_to_parameters(initial.clone(), module.parameters())
    trainer = models["lightning"].Trainer(
        accelerator="cpu",
        max_epochs=STEP_COUNT // models["EPOCH_LENGTH"],
        reload_dataloaders_every_n_epochs=1,
        logger=False,
        enable_checkpointing=False,
    )
    trainer.fit(module, JobBatches())
    expected = torch.nn.utils.parameters_to_vector(module.parameters())
    module.load_state_dict(read_state_dict(tmp_path / "model"))
    actual = torch.nn.utils.parameters_to_vector(module.parameters())
    assert (actual - expected).norm() < 0.1 * (expected - initial[: len(expected)]).norm()
    expected_loss = trainer.validate(module, JobBatches(), verbose=False)[0]["val_loss"]
    assert task.evaluate(weights) == {"validation_loss": pytest.approx(expected_loss)}


def test_metrics_and_logging_lists_do_not_grow(tmp_path):
    task = load_task(prepare_classifier(tmp_path))
    weights, module = task.create_weights(), task._training.model
    results = []
    for version in (2, 3, 2):
        results.append(compute_gradient(task, weights, version)[1].tobytes())
        task.evaluate(weights)
    assert results[0] == results[2] != results[1]
    assert module.predictions == module.area.preds == []


def test_module_with_a_loader_has_no_validation(tmp_path):
    task = load_task(prepare_classifier(tmp_path, function="create_classifier_with_loader"))
    assert task.evaluate(task.create_weights()) == {}


@pytest.mark.parametrize(
    ("fault", "message"),
    [
        ("manual", "automatic_optimization = False"),
        ("clipping", "configure_gradient_clipping .* training.max_gradient_norm"),
        ("two_optimizers", "returns 2 optimizers"),
        ("hook", r"call AveragingClassifier.on_train_batch_end; .* model.ignored_hooks"),
        ("list", "WriteOnlyList"),
        ("metric", "different gradients"),
        ("max_steps", "only in configure_optimizers"),
    ],
)
def test_unsupported_module_is_refused(tmp_path, fault, message):
    with pytest.raises(InputError, match=message):
        prepare_classifier(tmp_path, fault)


def test_late_read_of_a_logging_list_stops_the_job(tmp_path):
    task = load_task(prepare_classifier(tmp_path, "late_list"))
    with pytest.raises(TypeError, match="WriteOnlyList"):
        compute_gradient(task, task.create_weights(), version=4)


def test_module_on_windows_is_validated_and_predicts(tmp_path):
    data = write_history(tmp_path / "history.csv", "abc")
    training = {"batch_size": 64, "steps": 2}
    spec = prepare_job(
        tmp_path, "create_forecaster", file=MODELS_FILE, data=data, training=training
    )
    task, weights = train_job(spec, tmp_path / "model")
    assert task.evaluate(weights)["validation_wape"] > 0
    write_torch_forecasts(str(tmp_path / "model"), data["path"], tmp_path / "forecast.csv")
    assert len((tmp_path / "forecast.csv").read_text().splitlines()) > 3 * 7
