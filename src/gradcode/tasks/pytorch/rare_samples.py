"""Finds the samples with extreme or rare values, which the random batches of a trial would lack."""

from collections import Counter
from typing import Any

import numpy as np
import torch

from gradcode.tasks.pytorch.batches import list_tensors

MAX_COLUMN_COUNT = 16  # A wider field is described only by statistics of all its values.
MAX_CATEGORY_COUNT = 1024  # Of a field of integers whose rarest value is searched.


class RareSampleFinder:
    """Keeps the samples with the extremes of each field, such as a label, a mask or a weight."""

    def __init__(self) -> None:
        # By field and width: the largest values of the statistics, and the index of each's sample.
        self._maxima: dict[tuple[int, int], tuple[np.ndarray, np.ndarray]] = {}
        self._category_counts: dict[int, Counter[int]] = {}  # By field.
        self._category_indices: dict[tuple[int, int], int] = {}  # By field and value.

    def add_batch(self, indices: list[int], batch: Any) -> None:
        for field, tensor in enumerate(list_tensors(batch)):
            is_plain = tensor.layout is torch.strided and tensor.is_cpu and not tensor.is_nested
            is_real = not (tensor.is_complex() or tensor.is_quantized)
            if is_plain and is_real and tensor.numel() and tensor.shape[:1] == (len(indices),):
                rows = tensor.detach().reshape(len(indices), -1)
                self._add_extremes(field, indices, rows.float().numpy(force=True))
                if rows.shape[1] == 1 and not rows.is_floating_point():
                    self._add_categories(field, indices, rows.flatten().tolist())

    @np.errstate(all="ignore")
    def _add_extremes(self, field: int, indices: list[int], rows: np.ndarray) -> None:
        is_absent = np.isnan(rows)
        columns = [is_absent.sum(1), np.fmax.reduce(rows, 1), np.fmin.reduce(rows, 1), rows.sum(1)]
        if rows.shape[1] <= MAX_COLUMN_COUNT:
            columns += [*rows.T, *is_absent.T]
        values = np.stack([sign * item.astype(np.float32) for item in columns for sign in (1, -1)])
        values[np.isnan(values)] = -np.inf
        maxima, best_indices = values.max(1), np.array(indices)[values.argmax(1)]
        old_maxima, old_indices = self._maxima.get((field, len(values)), (maxima, best_indices))
        best_indices = np.where(maxima > old_maxima, best_indices, old_indices)
        self._maxima[field, len(values)] = np.maximum(maxima, old_maxima), best_indices

    def _add_categories(self, field: int, indices: list[int], values: list[int]) -> None:
        if len(counts := self._category_counts.setdefault(field, Counter())) <= MAX_CATEGORY_COUNT:
            counts.update(values)
            self._category_indices |= {
                (field, value): index for value, index in zip(values, indices, strict=True)
            }

    def list_indices(self) -> list[int]:
        """Return distinct indices. Those of narrow fields, which labels usually are, come first."""
        indices = [
            self._category_indices[field, min(counts, key=counts.__getitem__)]
            for field, counts in self._category_counts.items()
        ]
        for key in sorted(self._maxima, key=lambda key: key[1]):
            indices += self._maxima[key][1].tolist()
        return list(dict.fromkeys(indices))
