"""The name of a peer: `ddp` or `torchft`, then options joined with hyphens.

    autocast    the forward pass runs under torch.autocast(bfloat16)
    fp16, bf16  gradients are sent in that type (ddp)
    sites       gradients are reduced within each site first, on one TCP flow to each rank (ddp)
    static      static_graph=True (ddp)
    8flows      8 ring allreduces at once, or any other number; not with sites (ddp)
    25mb        bucket_cap_mb=25, or any other number
    kernel      gradcode's own forward and backward pass in place of PyTorch's; not a stock peer

For example, ddp-autocast-sites-bf16-25mb. Every peer uses fused Adam and gradient_as_bucket_view.
"""

import re
from argparse import ArgumentTypeError
from typing import NamedTuple

# One bucket for a gradient of 4M parameters. Buckets of 3 MiB overlap the allreduce with the
# backward pass, but were slower on one machine (journal/design/peer-tuning.md); try a network.
DEFAULT_BUCKET_MEGABYTES = 100.0
_OPTIONS_BY_BASE = {
    "ddp-kernel": {"fp16"},
    "ddp": {"autocast", "fp16", "bf16", "sites", "static"},
    "torchft": {"autocast"},
}


class Variant(NamedTuple):
    name: str
    base: str
    options: frozenset[str]
    bucket_megabytes: float
    flow_count: int

    @property
    def is_stock(self) -> bool:
        return self.base != "ddp-kernel"


def parse_variant(name: str) -> Variant:
    suffixes = r"((?:-\w+)*?)(?:-([1-9]\d*)flows)?(?:-([\d.]+)mb)?"
    match = re.fullmatch(f"({'|'.join(_OPTIONS_BY_BASE)}){suffixes}", name)
    if match is None:
        raise ArgumentTypeError(
            f"{name!r} is not of the form (ddp|torchft)[-OPTION]...[-Nflows][-Nmb]"
        )
    base, options = match[1], frozenset(match[2].split("-")[1:])
    if not options <= _OPTIONS_BY_BASE[base] or {"fp16", "bf16"} <= options:
        raise ArgumentTypeError(
            f"{name!r}: the options of {base} are {sorted(_OPTIONS_BY_BASE[base])}, "
            "with at most one of fp16 and bf16"
        )
    if match[3] and (base != "ddp" or "sites" in options):
        raise ArgumentTypeError(f"{name!r}: {match[3]}flows requires ddp without sites or kernel")
    bucket_megabytes, flow_count = float(match[4] or DEFAULT_BUCKET_MEGABYTES), int(match[3] or 1)
    return Variant(name, base, options, bucket_megabytes, flow_count)


def has_bfloat16_kernels() -> bool:
    """Without oneDNN's bfloat16 kernels, autocast selects a generic matrix product."""
    import torch

    return torch.ops.mkldnn._is_mkldnn_bf16_supported()
