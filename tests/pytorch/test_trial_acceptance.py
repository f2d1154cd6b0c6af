"""Losses that add up over shards, although the trial's counts or gradients suggest otherwise."""

import numpy as np
import pytest
from pytorch.test_loss_weights import assert_whole_batch_gradient, prepare_loss
from torch_jobs import compute_batch_gradient, load_task

from gradcode.errors import InputError

TIME_STEPS = "sum((model.layer(z) * z).square().sum() for z in sequences.unbind(1))"
STEP_MEANS = "sum((model.layer(z) * z).square().sum(1).mean() for z in sequences.unbind(1))"
CHUNKS = "sum(z.sum() for z in (errors * w).split(2))"
NOISY_ERRORS = "(x + (z := torch.randn_like(x)) / z.std(1, keepdim=True) - y).square()"


@pytest.mark.parametrize(
    ("expression", "expected_expression", "kind"),
    [
        (
            f"{TIME_STEPS} / sequences.any(2).sum().clamp(min=1)",
            "(model.layer(sequences) * sequences).square().sum() / sequences.any(2).sum()",
            "padded",
        ),
        (f"{CHUNKS} / w.sum()", "(errors * w).sum() / w.sum()", "plain"),
    ],
)
def test_varying_number_of_terms_may_share_a_count(tmp_path, expression, expected_expression, kind):
    specs = [prepare_loss(tmp_path, item, kind) for item in (expression, expected_expression)]
    actual, expected = (compute_batch_gradient(x, load_task(x), version=4)[1] for x in specs)
    np.testing.assert_allclose(actual, expected, rtol=1e-4, atol=1e-6)


@pytest.mark.parametrize("kind", ["plain", "padded"])
def test_varying_number_of_terms_over_a_count_with_an_offset_is_refused(tmp_path, kind):
    with pytest.raises(InputError, match="do not add up"):
        prepare_loss(tmp_path, f"{CHUNKS} / (w.sum() + 1)", kind)


@pytest.mark.parametrize("factor", ["/ sequences.shape[1]", "* (1 / sequences.shape[1])"])
def test_loop_that_is_divided_by_the_padded_length_is_refused(tmp_path, factor):
    with pytest.raises(InputError, match="do not add up"):
        prepare_loss(tmp_path, f"{STEP_MEANS} {factor}", "padded")


def test_in_batch_negatives_with_noise_are_refused(tmp_path):
    logits = "(x + (z := torch.randn_like(x)) / z.std(1, keepdim=True)) @ x.T"
    with pytest.raises(InputError, match="do not add up"):
        prepare_loss(tmp_path, f"F.cross_entropy({logits}, torch.arange(len(x)))", "plain")


@pytest.mark.parametrize("count", [None, "len(x)"])
def test_mean_may_divide_by_the_deviation_of_its_noise(tmp_path, count):
    assert_whole_batch_gradient(prepare_loss(tmp_path, f"{NOISY_ERRORS}.mean()", "plain", count))


@pytest.mark.parametrize("reduction", ["mean().sqrt()", "sum()", "sum() / (w.sum() + 1)"])
def test_other_loss_with_noise_is_refused(tmp_path, reduction):
    with pytest.raises(InputError, match="do not add up"):
        prepare_loss(tmp_path, f"{NOISY_ERRORS}.{reduction}", "plain")
