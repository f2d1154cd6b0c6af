"""A model's padding may differ between shards."""

import pytest
from torch_jobs import compute_batch_gradient, load_task, prepare_job

from gradcode.errors import InputError

SOURCE = """
import torch
from torch import nn
from torch.nn.utils.rnn import pad_sequence

class Model(nn.Module):
    def __init__(self):
        super().__init__()
        self.convolution, self.head = nn.Conv1d(2, 16, 3, padding=1), nn.Linear(16, 1)

    def forward(self, sequences):
        scores = self.head(self.convolution(sequences.mT).relu().mT).squeeze(2)
        return EXPRESSION

def collate_samples(samples):
    sequences, targets = zip(*samples)
    return pad_sequence(sequences, batch_first=True), torch.stack(targets)

def create_model():
    sequences = [torch.randn(int(n), 2) + torch.randn(2) for n in torch.randint(3, 60, (1000,))]
    samples = [(item, item[:, 0].mean().abs()) for item in sequences]
    loader = torch.utils.data.DataLoader(samples, 32, collate_fn=collate_samples)
    return Model(), nn.MSELoss(), loader
"""


def test_activation_estimate_does_not_multiply_the_padding_of_a_longer_batch(tmp_path):
    estimates = []
    for length in ("100", "100 if len(samples) > 16 else 60"):
        source = SOURCE.replace("EXPRESSION", "scores.mean(1)").replace(
            "pad_sequence(sequences, batch_first=True)", f"torch.ones(len(samples), {length}, 2)"
        )
        (file := tmp_path / "model.py").write_text(source)
        spec = prepare_job(tmp_path, "create_model", file=file)
        estimates.append(spec.inputs.sample_activation_bytes)
    assert estimates[1] == pytest.approx(estimates[0], rel=0.01)


@pytest.mark.parametrize(
    "expression",
    [
        "nn.functional.softplus(scores.sum(1) / scores.shape[1])",
        "scores.sum(1) / scores.shape[1]",
        "(scores * torch.linspace(0.1, 1, scores.shape[1])).mean(1)",
    ],
)
def test_model_may_depend_on_the_padded_length(tmp_path, expression):
    (file := tmp_path / "model.py").write_text(SOURCE.replace("EXPRESSION", expression))
    task = load_task(spec := prepare_job(tmp_path, "create_model", file=file))
    for version in (1, 2, 4, 8):
        assert compute_batch_gradient(spec, task, version=version)[1].any()


def test_sequences_may_be_padded_along_the_first_axis(tmp_path):
    source = SOURCE.replace("EXPRESSION", "scores.mean(1)").replace(", batch_first=True", "")
    (file := tmp_path / "model.py").write_text(source.replace("s.mT)", "s.permute(1, 2, 0))"))
    task = load_task(spec := prepare_job(tmp_path, "create_model", file=file))
    assert compute_batch_gradient(spec, task, version=4)[1].any()


@pytest.mark.parametrize(
    "inputs",
    [
        "(x - x.mean((0, 1))) / x.std((0, 1))",
        "x.masked_fill(torch.rand_like(x) < 0.1, x.mean())",
        "x - x.mean(0)",
    ],
)
def test_statistic_of_the_batch_needs_a_declaration(tmp_path, inputs):
    source = SOURCE.replace("EXPRESSION", "scores.mean(1)").replace(
        "sequences.mT", f"(lambda x: {inputs})(sequences).mT"
    )
    (file := tmp_path / "model.py").write_text(source)
    with pytest.raises(InputError, match="count_targets"):
        prepare_job(tmp_path, "create_model", file=file)
    spec = prepare_job(tmp_path, "create_model", file=file, loss_reduction="shard_mean")
    assert compute_batch_gradient(spec, load_task(spec), version=4)[1].any()


def test_batch_normalization_without_running_statistics_needs_no_declaration(tmp_path):
    layer = "nn.Conv1d(2, 16, 3, padding=1)"
    source = SOURCE.replace("EXPRESSION", "scores.mean(1)").replace(
        layer, f"nn.Sequential({layer}, nn.BatchNorm1d(16, track_running_stats=False))"
    )
    (file := tmp_path / "model.py").write_text(source)
    task = load_task(spec := prepare_job(tmp_path, "create_model", file=file))
    assert compute_batch_gradient(spec, task, version=4)[1].any()
