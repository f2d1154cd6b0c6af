"""The peers must train the same model on the same batches, or the comparison means nothing."""

import importlib
import json
import os
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest
from polling import wait_until

from gradcode.nodes.ports import reserve_ports

BENCHMARKS_DIRECTORY = Path(__file__).parents[2] / "benchmarks"
WORKER_COUNT, SAMPLES_PER_WORKER = 3, 50


@pytest.fixture(scope="module")
def import_benchmark():
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.syspath_prepend(BENCHMARKS_DIRECTORY)
        yield importlib.import_module


@pytest.fixture(scope="module")
def spec_path(import_benchmark, tmp_path_factory):
    prepare_job = import_benchmark("peers.workload").prepare_job
    return prepare_job(200_000, SAMPLES_PER_WORKER, WORKER_COUNT, tmp_path_factory.mktemp("peers"))


@pytest.fixture(scope="module")
def workloads(import_benchmark, spec_path):
    workload_type = import_benchmark("peers.workload").Workload
    return [workload_type(spec_path, rank, WORKER_COUNT) for rank in range(WORKER_COUNT)]


def test_ranks_partition_the_global_batch(workloads):
    task, spec = workloads[0].task, workloads[0].spec
    expected = [task.load_batch(5, shard).features for shard in range(spec.shard_count)]
    actual = [workload.load_batch(5).features for workload in workloads]
    assert {len(features) for features in actual} == {SAMPLES_PER_WORKER}
    np.testing.assert_array_equal(np.concatenate(actual), np.concatenate(expected))


def test_torch_module_has_the_gradient_of_the_built_in_model(import_benchmark, workloads):
    network, batch = workloads[0].network, workloads[0].load_batch(1)
    weights = workloads[0].task.create_weights()
    expected = np.empty_like(weights)
    network.compute_gradient(weights, batch, expected, SAMPLES_PER_WORKER, "float32")
    module = import_benchmark("peers.model").Forecaster(network, weights)
    module(batch).backward()
    actual = np.concatenate([parameter.grad.ravel() for parameter in module.parameters()])
    assert np.linalg.norm(actual - expected) < 1e-4 * np.linalg.norm(expected)


def test_speedup_is_the_lowest_over_batch_sizes_against_the_best_stock_peer(import_benchmark):
    rates = {
        (64, "slow_compute"): {"gradcode": 90, "ddp": 20, "torchft": 30, "ddp-kernel": 60},
        (1024, "slow_compute"): {
            "gradcode": 20,
            "ddp": 5,
            "ddp-autocast-bf16": 10,
            "ddp-kernel": 10,
        },
        (1024, "clean"): {"gradcode": 20, "ddp": 80},
    }
    results = [
        {"samples_per_worker": count, "case": case, "system": system, "steps_per_hour": rate}
        for (count, case), by_system in rates.items()
        for system, rate in by_system.items()
    ]
    summary = import_benchmark("compare_peers").summarize_results(results)
    assert (summary["speedup_over_best_peer"], summary["speedup_over_same_kernel_ddp"]) == (2, 1.5)


@pytest.mark.parametrize(("kind", "delay"), [("slow_compute", 4), ("slow_reply", 8)])
def test_one_rank_per_step_takes_five_times_as_long(import_benchmark, monkeypatch, kind, delay):
    module, clock, sleeps = import_benchmark("peers.stragglers"), [0.0], []
    fake_time = SimpleNamespace(
        thread_time=lambda: clock[0], monotonic=lambda: clock[0], sleep=sleeps.append
    )
    monkeypatch.setattr(module, "time", fake_time)
    stragglers, slow_ranks = [module.Straggler(kind, rank, 8) for rank in range(8)], set()
    for version in range(1, 20):
        delays = []
        for straggler in stragglers:
            sleeps.clear()
            straggler.start_step(version)
            for is_last in (False, True):
                clock[0] += 0.5
                straggler.finish_layer(is_last)
            clock[0] += 2
            straggler.finish_reply()
            delays.append(sum(sleeps))
        assert sorted(delays) == [0] * 7 + [delay if version > module.WARMUP_STEPS else 0]
        if delay in delays:
            slow_ranks.add(delays.index(delay))
    assert len(slow_ranks) > 1


def compute_reference_losses(workloads, step_count, precision):
    """Return rank 0's losses when one process applies Adam to the task's own gradients."""
    import torch

    from gradcode.training.step_settings import compute_learning_rate

    task, training = workloads[0].task, workloads[0].spec.config.training
    weights = torch.from_numpy(task.create_weights())
    optimizer, losses = torch.optim.Adam([weights]), []
    gradients = np.empty((WORKER_COUNT, len(weights)), np.float32)
    for version in range(1, step_count + 1):
        rank_losses = [
            task.network.compute_gradient(
                weights.numpy(),
                workload.load_batch(version),
                gradient,
                training.batch_size,
                precision,
            )
            for workload, gradient in zip(workloads, gradients, strict=True)
        ]
        losses.append(rank_losses[0] * WORKER_COUNT)
        weights.grad = torch.from_numpy(gradients.sum(axis=0))
        optimizer.param_groups[0]["lr"] = compute_learning_rate(training, version)
        optimizer.step()
    return losses


@pytest.mark.long
@pytest.mark.parametrize("system", ["ddp", "ddp-fp16", "ddp-kernel", "ddp-kernel-fp16", "torchft"])
def test_peer_follows_the_reference_and_survives_a_preemption(
    import_benchmark, spec_path, workloads, tmp_path, monkeypatch, system
):
    pytest.importorskip("torchft", reason="needs the peers extra")
    launch = import_benchmark("peers.launch")
    monkeypatch.setattr(launch, "_kill_rank", kill_rank := Mock(wraps=launch._kill_rank))
    run = launch.Run(tmp_path, WORKER_COUNT, "slow_compute", 20, 20, expected_step_seconds=1)
    statistics = launch.run_peer(run, system, spec_path, bucket_mb=0.1)
    steps = import_benchmark("peers.step_log").StepLog(tmp_path / "steps.jsonl").steps
    tolerance = 1e-2 if system.endswith("fp16") else 1e-4
    expected = compute_reference_losses(workloads, 6, "mixed" if "kernel" in system else "float32")
    assert [step["loss"] for step in steps[:6]] == pytest.approx(expected, rel=tolerance)
    assert [step["version"] for step in steps] == list(range(1, statistics["saved_version"] + 1))
    output = (tmp_path / "output.log").read_text()
    if system == "torchft":
        assert "healing is required" in output
    else:  # torchrun names one failed rank, which can be one that aborted because of the kill.
        assert kill_rank.call_count == output.count("failed (exitcode: ") == 1


def run_ranks(arguments, sites):
    """Run Python once for each item of sites, and return the output of rank 0."""
    with reserve_ports() as ports, ExitStack() as stack:
        environment = os.environ | {"MASTER_ADDR": "127.0.0.1", "MASTER_PORT": str(ports[0])}
        environment |= {"WORLD_SIZE": str(len(sites)), "GLOO_SOCKET_IFNAME": "lo"}
        processes = []
        for rank, site in enumerate(sites):
            process = subprocess.Popen(
                [sys.executable, *arguments, "--site", site],
                cwd=BENCHMARKS_DIRECTORY.parent,
                env=environment | {"RANK": str(rank)},
                stdout=subprocess.PIPE,
            )
            processes.append(stack.enter_context(process))
            stack.callback(process.kill)

        def have_all_exited():
            statuses = [process.poll() for process in processes]
            assert not any(statuses), f"the ranks' exit statuses are {statuses}"
            return None not in statuses

        wait_until(have_all_exited, timeout=240)  # The output is shorter than a pipe's buffer.
        return processes[0].stdout.read().decode()


@pytest.mark.long
def test_site_hook_computes_the_mean_for_any_assignment_of_sites():
    assert run_ranks(["-m", "tests.benchmarks.check_site_hook"], "aaaaa") == "checked 48 means\n"


@pytest.mark.long
def test_variants_of_one_invocation_each_follow_the_reference(spec_path, workloads):
    tolerances = {
        "ddp-sites-0.1mb": 1e-4,
        "ddp-static": 1e-4,
        "ddp-4flows-0.1mb": 1e-4,
        "ddp-bf16-3flows": 2e-2,
        "ddp-sites-fp16": 1e-2,
        "ddp-autocast-bf16": 2e-2,
        "ddp-autocast-sites-bf16-static": 2e-2,
    }
    arguments = ["-m", "benchmarks.peers.trainer", f"--spec={spec_path}", "--duration=0"]
    output = run_ranks([*arguments, "--system", *tolerances], "aba")
    results = [json.loads(line) for line in output.splitlines()]
    assert [result["system"] for result in results] == list(tolerances)
    expected = compute_reference_losses(workloads, 6, "float32")[-1]
    for result in results:
        if "autocast" not in result["system"] or "skipped" not in result:
            assert result["last_loss"] == pytest.approx(expected, rel=tolerances[result["system"]])


@pytest.mark.long
def test_ranks_stop_at_one_version_if_one_reads_the_stop_signal_late(spec_path):
    arguments = ["-m", "tests.benchmarks.run_delayed_trainer", f"--spec={spec_path}"]
    output = run_ranks([*arguments, "--duration=0", "--system", "ddp"], "aaa")
    assert json.loads(output)["saved_version"] == 6


def test_autocast_peers_are_skipped_without_bfloat16(import_benchmark, monkeypatch, capsys):
    compare_peers = import_benchmark("compare_peers")
    monkeypatch.setattr(compare_peers, "has_bfloat16_kernels", lambda: False)
    monkeypatch.setattr(sys, "argv", ["", "--systems", "gradcode", "ddp-autocast-bf16", "ddp"])
    assert compare_peers.parse_options().systems == ["gradcode", "ddp"]
    assert "skipping ddp-autocast-bf16" in capsys.readouterr().out
