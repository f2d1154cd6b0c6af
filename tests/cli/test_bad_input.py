import signal
import subprocess
import sys

import pytest


@pytest.fixture(autouse=True)
def restore_signal_handlers():
    handlers = {number: signal.getsignal(number) for number in (signal.SIGINT, signal.SIGTERM)}
    yield
    for number, handler in handlers.items():
        signal.signal(number, handler)


@pytest.mark.parametrize(
    ("option", "message"),
    [
        ("--workers=0", "--workers: '0'"),
        ("--workers=2", "at least 4 workers"),
        ("--sites=17", "--sites 17"),
        ("--steps=many", "--steps: 'many'"),
        ("--set=coding.liars=1", "coding.liars"),
        ("--set=compression.bit_budget=0.1", "compression.bit_budget = 0.1"),
        ("--set=training.deadline=2020-01-01T00:00", "is in the past"),
        ("--set=model.warm_start=absent", "absent"),
        ("--data=absent.csv", "absent.csv"),
        ("--faults=absent.toml", "absent.toml"),
        ("--etcd=/absent/etcd", "/absent/etcd"),
        ("--output-dir=/dev/null/run", "/dev/null/run"),
    ],
)
def test_train_names_the_bad_input_before_a_node_starts(
    job_file, tmp_path, call_main, option, message
):
    output = call_main("train", job_file, "--output-dir", tmp_path, option, expected_status=2)
    assert message in output.err.splitlines()[-1]
    assert not (tmp_path / "replicas").exists()


@pytest.mark.parametrize("command", ["status", "versions", "replay", "stop --cluster"])
def test_unrelated_directory_is_refused(tmp_path, call_main, command):
    assert str(tmp_path) in call_main(*command.split(), tmp_path, expected_status=2).err


@pytest.mark.parametrize(
    ("coordinators", "message"),
    [
        (["a=one", "b=two"], "2 times"),
        (["a=one", "b=two", "three"], "SITE=HOST"),
        (["a=one:7000", "b=one:7003", "c=two"], "overlaps"),
        (["a=one:70000", "b=two", "c=three"], "70000"),
    ],
)
def test_init_names_the_bad_address(tmp_path, call_main, coordinators, message):
    options = [f"--coordinator={text}" for text in coordinators]
    assert message in call_main("init", tmp_path, *options, expected_status=2).err
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize(
    ("statement", "forbidden"),
    [
        ("from gradcode.cli.main import create_parser; create_parser()", "numpy cryptography"),
        ("from gradcode import Client", "numpy"),
        ("import gradcode.nodes.factory", ""),
    ],
)
def test_entry_point_imports_no_heavy_library(statement, forbidden):
    code = f"import sys; {statement}; print(*sys.modules)"
    modules = subprocess.check_output([sys.executable, "-c", code], text=True).split()
    assert set(modules) & {"aiohttp", "jinja2", "pyarrow", "torch", *forbidden.split()} == set()
