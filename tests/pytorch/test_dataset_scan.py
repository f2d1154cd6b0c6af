"""The scan of a dataset is cancelled if the dataset is slow, but not if the process pauses."""

from types import SimpleNamespace

import pytest
import torch

from gradcode.tasks.pytorch import dataset_digest as pytorch_dataset_digest
from gradcode.tasks.pytorch.batches import BatchSource
from gradcode.tasks.pytorch.dataset_digest import READ_BATCH_SIZE, compute_sample_digests
from gradcode.tasks.pytorch.numerics import OperatorPolicy


class TimedDataset:
    """Reading a batch of consecutive samples adds its duration to a simulated clock."""

    def __init__(self, durations):
        self.durations, self.elapsed = durations, 0

    def __len__(self):
        return READ_BATCH_SIZE * len(self.durations)

    def __getitem__(self, index):
        return torch.ones(1)

    def __getitems__(self, indices):
        if len(indices) == READ_BATCH_SIZE:
            self.elapsed += self.durations[indices[0] // READ_BATCH_SIZE]
        return [torch.tensor(indices)]


def scan_dataset(monkeypatch, durations):
    dataset = TimedDataset(durations)
    clock = SimpleNamespace(monotonic=lambda: dataset.elapsed)
    monkeypatch.setattr(pytorch_dataset_digest, "time", clock)
    monkeypatch.setattr(pytorch_dataset_digest, "MAX_READ_SAMPLE_COUNT", 1)
    digests = compute_sample_digests(BatchSource(dataset, None, "dataset"), OperatorPolicy(4), 60)
    return digests.scan, dataset.elapsed


@pytest.mark.parametrize("pauses", [{0: 5}, {0: 3600}, {50: 3600}, {0: 9, 3: 9, 6: 9, 9: 100}])
def test_pause_does_not_cancel_the_scan(monkeypatch, pauses):
    expected, _ = scan_dataset(monkeypatch, [0] * 100)
    actual, _ = scan_dataset(monkeypatch, [pauses.get(index, 0.01) for index in range(100)])
    assert expected is not None and actual == expected


@pytest.mark.parametrize(
    ("durations", "max_elapsed"), [([1] * 100, 5), ([500] * 9, 1000), ([0, 0, 0, 10] * 100, 80)]
)
def test_scan_of_a_slow_dataset_is_cancelled(monkeypatch, durations, max_elapsed):
    digest, elapsed = scan_dataset(monkeypatch, durations)
    assert digest is None and elapsed <= max_elapsed
