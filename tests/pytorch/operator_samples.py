"""Expressions over large random tensors. As a script, prints the digest of each one's results."""

import json

import numpy as np
import torch
from torch.nn import functional

from gradcode.common.hashing import compute_digest
from gradcode.tasks.pytorch import numerics

SIZE = 150


def make_positive_definite(x):
    return x @ x.mT / SIZE + torch.eye(x.shape[-2], dtype=x.dtype)


def normalize_with_stored_statistics(x):
    return functional.batch_norm(x[None].mT, x[0].detach(), x[1].detach().abs() + 1)


def run_lstm(x):
    """The width of 21 leaves a remainder at every vector width."""
    states, weights = [x[None, :5, :21]] * 2, [x[:84, :6], x[:84, 6:27] / 4]
    return torch.lstm(x[0].view(5, 5, 6), states, weights, False, 1, 0, True, False, False)[0]


def run_gru(x):
    state, weights = x[None, :5, :21], [x[:63, :6], x[:63, 6:27] / 4]
    return torch.gru(x[0].view(5, 5, 6), state, weights, False, 1, 0, True, False, False)[0]


# Functions of a matrix with values in (-1, 1). Stock PyTorch is the reference for their values.
REPLACED = {
    **{name: getattr(torch, name) for name in ["asin", "acos", "atan", "tan", "sinh", "cosh"]},
    **{
        name: lambda x, name=name: getattr(torch, name)(x.abs() * 30)
        for name in ["sqrt", "log", "log2", "log10", "exp2"]
    },
    **{
        name: lambda x, name=name: getattr(functional, name)(x.T[1:] * 5)
        for name in ["gelu", "elu", "celu", "selu", "softplus", "mish", "logsigmoid"]
    },
    **{
        name: lambda x, name=name: getattr(torch, name)(x, x[0])
        for name in ["atan2", "hypot", "logaddexp", "logaddexp2"]
    },
    "power": lambda x: x.abs() ** 0.5 + x.abs() ** 1.3 + 3**x + (x + 2) ** x.T + x**2,
    "in_place": lambda x: functional.elu_((x + 1).sqrt_() - 1),
    "logsumexp": lambda x: x.logsumexp(0),
    "cross_entropy": lambda x: functional.binary_cross_entropy(x.abs(), x.T.abs().detach()),
    "many_distances": lambda x: torch.cdist(x, x.T),
    "cholesky": lambda x: torch.linalg.cholesky(make_positive_definite(x[:20]), upper=True),
    "multivariate_normal": lambda x: torch.distributions.MultivariateNormal(
        x[0, :9], make_positive_definite(x[:18].view(2, 9, SIZE))
    ).log_prob(x[1:3, :9]),
    "batch_norm": normalize_with_stored_statistics,
    "convolution": lambda x: functional.conv1d(x[None], x[:9, :, None].expand(9, SIZE, 3) / 20),
    "depthwise": lambda x: functional.conv2d(
        x.view(5, 3, 30, 50), x[:3, :6].view(3, 1, 2, 3) / 99, padding=1, groups=3
    ),
    "small_products": lambda x: (x.view(-1, 15, 15) @ x.view(-1, 15, 15) / 20).view_as(x) @ x[0],
    "lstm": run_lstm,
    "gru": run_gru,
}
UNCHANGED = {
    **{
        name: getattr(torch, name)
        for name in ["exp", "tanh", "erf", "erfc", "erfinv", "sin", "cos", "sigmoid", "log1p"]
    },
    "normalization": lambda x: functional.layer_norm(x, [SIZE]) / x.std(0) / x.norm(dim=0),
    "softmax": lambda x: x.softmax(0) + x.log_softmax(0) + (x + 2).rsqrt(),
    "distances": lambda x: torch.cdist(x[:20], x.T[:20]),
    "fourier": lambda x: torch.fft.irfft(torch.fft.rfft(x) * torch.fft.rfft(x.T)),
}
RANDOM = {
    "normal": lambda x: (
        torch.randn_like(x) + torch.randn(3).sum() / 100 + torch.normal(x.detach(), 2)
    ),
    "exponential": lambda x: torch.empty_like(x).exponential_() + torch.rand_like(x),
    "bernoulli": lambda x: x.abs().bernoulli() + x.detach().bernoulli(0.3) + functional.dropout(x),
}


def compute_results(function, dtype):
    """Return the value of function and, if it has one, the gradient of a weighted sum of it."""
    values = np.random.PCG64(0).random_raw((SIZE, SIZE)) / 2**63 - 1
    x = torch.from_numpy(0.999 * values).to(dtype).requires_grad_()
    result = function(x)
    if not result.requires_grad:
        return [result]
    weights = 1 + torch.arange(result.numel(), dtype=dtype).view(result.shape) % 3
    return [result.detach(), *torch.autograd.grad(result, x, weights)]


def compute_digests():
    digests = {}
    for name, function in (REPLACED | UNCHANGED | RANDOM).items():
        for dtype in (torch.float32, torch.float64):
            policy = numerics.OperatorPolicy(action="refuse", allows_c_library=False)
            with numerics.compute_reproducibly(0, policy):
                results = compute_results(function, dtype)
            data = b"".join(result.numpy().tobytes() for result in results)
            digests[f"{name} {dtype}"] = compute_digest(data)
    return digests


if __name__ == "__main__":
    print(json.dumps(compute_digests()))
