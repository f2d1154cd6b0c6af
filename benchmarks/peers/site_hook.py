"""A DDP communication hook that reduces within each site before it crosses sites.

Each bucket is reduce-scattered within the site, then across sites, and all-gathered in the reverse
order. Only one copy of a site's sum leaves the site, divided over the links of all its ranks.
Every phase is one all-to-all: gloo's ring would pay the round trip for each of its segments.
"""

from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import torch
import torch.distributed as dist


class Level(NamedTuple):
    """A process group whose first owner_count ranks each reduce one chunk."""

    group: dist.ProcessGroup
    owner_count: int


def create_levels(sites: Sequence[str]) -> list[Level]:
    """Return this rank's levels, given the site of each rank. Every rank must call this."""
    members = [
        [rank for rank, item in enumerate(sites) if item == site] for site in sorted({*sites})
    ]
    # Sites may differ in size. The ranks beyond the smallest site's size own no chunk.
    owners = [list(ranks) for ranks in zip(*members, strict=False)]
    site_group, _ = dist.new_subgroups_by_enumeration(members)
    owner_group, _ = dist.new_subgroups_by_enumeration(owners)
    levels = [Level(site_group, len(owners))]
    return levels if owner_group is None else [*levels, Level(owner_group, len(members))]


class SiteReducer:
    """The hook's state. Buckets are reduced in order on one thread, during the backward pass."""

    def __init__(self, levels: Sequence[Level], dtype: torch.dtype) -> None:
        self._levels, self._dtype = levels, dtype
        self._executor = ThreadPoolExecutor(1)
        self._buffers: dict[str, torch.Tensor] = {}

    def start_mean(self, tensor: torch.Tensor) -> torch.futures.Future[torch.Tensor]:
        """Start to replace the one-dimensional tensor by its mean over all ranks."""
        result: torch.futures.Future[torch.Tensor] = torch.futures.Future()

        def compute_mean() -> None:
            try:
                is_compressed = self._dtype != tensor.dtype
                values = self._get_buffer("values", len(tensor)) if is_compressed else tensor
                self._sum_in_place(values.copy_(tensor).div_(dist.get_world_size()), 0)
                result.set_result(tensor.copy_(values))
            except Exception as error:
                result.set_exception(error)

        self._executor.submit(compute_mean)
        return result

    def _get_buffer(self, name: str, size: int) -> torch.Tensor:
        """Reuse buffers, because a new one of a bucket's size is paid for in page faults."""
        if name not in self._buffers or len(self._buffers[name]) < size:
            self._buffers[name] = torch.empty(size, dtype=self._dtype)
        return self._buffers[name][:size]

    def _sum_in_place(self, values: torch.Tensor, depth: int) -> None:
        if depth == len(self._levels):
            return
        group, owner_count = self._levels[depth]
        if group.size() == 1:
            return self._sum_in_place(values, depth + 1)
        chunks = values.tensor_split(owner_count)
        chunks += (values[:0],) * (group.size() - owner_count)
        chunk, chunk_sizes = chunks[group.rank()], [len(item) for item in chunks]
        copies = self._get_buffer(f"copies-{depth}", group.size() * len(chunk))
        copy_sizes, rows = [len(chunk)] * group.size(), copies.view(group.size(), len(chunk))
        dist.all_to_all_single(copies, values, copy_sizes, chunk_sizes, group=group)
        torch.sum(rows, dim=0, out=chunk)
        self._sum_in_place(chunk, depth + 1)
        rows.copy_(chunk)
        dist.all_to_all_single(values, copies, chunk_sizes, copy_sizes, group=group)


def reduce_by_site(
    reducer: SiteReducer, bucket: dist.GradBucket
) -> torch.futures.Future[torch.Tensor]:
    return reducer.start_mean(bucket.buffer())
