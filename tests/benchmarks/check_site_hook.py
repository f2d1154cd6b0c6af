"""One of five ranks that compare the site hook's result with the mean computed locally."""

import itertools

import torch
import torch.distributed as dist

from benchmarks.peers.site_hook import SiteReducer, create_levels

TOLERANCES = {torch.float32: 1e-6, torch.float16: 4e-3, torch.bfloat16: 3e-2}

dist.init_process_group("gloo")
torch.manual_seed(0)
mean_count = 0
for sites in ("aaaaa", "ababa", "aabbc", "abcde"):
    levels = create_levels(sites)
    for dtype, tolerance in TOLERANCES.items():
        reducer = SiteReducer(levels, dtype)
        buckets = [torch.randn(len(sites), size) for size in (1, 3, 100_003, 64)]
        futures = [reducer.start_mean(bucket[dist.get_rank()].clone()) for bucket in buckets]
        for bucket, future in zip(buckets, futures, strict=True):
            torch.testing.assert_close(future.wait(), bucket.mean(0), atol=tolerance, rtol=0)
            results = [torch.empty_like(row) for row in bucket]
            dist.all_gather(results, future.value())
            assert all(torch.equal(*pair) for pair in itertools.pairwise(results))
            mean_count += 1
print(f"checked {mean_count} means")
dist.destroy_process_group()
