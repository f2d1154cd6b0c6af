"""model.requirements, with wheels from a local directory and no index."""

import os
import signal
import subprocess
import sys
import tempfile
import zipfile
from importlib import metadata

import pytest
from mock_store import serve_directory
from torch_jobs import compute_gradient, prepare_job

from gradcode.errors import ExitStatus, GradcodeError, InputError, get_exit_status
from gradcode.stores.blobs import open_input_reader
from gradcode.tasks.pytorch.requirements import lock_requirements
from gradcode.tasks.pytorch.resume import describe_torch_change
from gradcode.tasks.registry import create_task

pytest.importorskip("uv")
FACTORY = """
import torch, lane_loss

def create_model():
    samples = [(torch.ones(1), torch.ones(1))]
    return torch.nn.Linear(1, 1), lambda x, y: (0 * x).mean() + lane_loss.VALUE, samples
"""


def write_wheel(directory, name, version, source, requirement=None, extra=None):
    with zipfile.ZipFile(directory / f"{name}-{version}-py3-none-any.whl", "w") as wheel:
        header = f"Metadata-Version: 2.1\nName: {name}\nVersion: {version}\n"
        if extra:
            header += f"Provides-Extra: {extra}\n"
            requirement += f'; extra == "{extra}"'
        files = {
            "METADATA": header + (f"Requires-Dist: {requirement}\n" if requirement else ""),
            "WHEEL": "Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: py3-none-any\n",
            "RECORD": "",
        }
        for file_name, text in files.items():
            wheel.writestr(f"{name}-{version}.dist-info/{file_name}", text)
        wheel.writestr(f"{name}.py", source)


@pytest.fixture
def prepare_requirements(tmp_path, monkeypatch):
    (wheels := tmp_path / "wheels").mkdir()
    write_wheel(wheels, "lane_loss", 1, "VALUE = 1", "numpy>=1")
    write_wheel(wheels, "lane_loss", 2, "from lane_units import VALUE", "lane_units")
    write_wheel(wheels, "lane_units", 1, "VALUE = 2")
    write_wheel(wheels, "lane_legacy", 1, "", "numpy<1")
    write_wheel(wheels, "lane_extra", 1, "", "numpy<1", extra="legacy")
    (tmp_path / "uv.toml").write_text(
        f'no-index = true\noffline = true\nno-cache = true\nfind-links = ["{wheels}"]'
    )
    (tmp_path / "model.py").write_text(FACTORY)
    monkeypatch.setenv("UV_CONFIG_FILE", str(tmp_path / "uv.toml"))
    monkeypatch.setattr(sys, "path", sys.path.copy())
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    (tmp_path / "node").mkdir()
    monkeypatch.setenv("TMPDIR", str(tmp_path / "node"))  # A task process has its own cache.

    def prepare(*requirements):
        model = {"factory": f"{tmp_path}/model.py:create_model", "requirements": requirements}
        return prepare_job(tmp_path / "job", "", model=model)

    return prepare


def compute_loss_in_task_process(spec):
    task = create_task(spec, open_input_reader(spec.inputs))
    try:
        loss = compute_gradient(task, task.create_weights())[0]
        return loss * spec.batch_size / spec.get_sample_count(0)
    finally:
        task.close()


@pytest.mark.long
def test_each_job_keeps_its_locked_releases(tmp_path, prepare_requirements):
    specs = [prepare_requirements("lane_loss==1"), prepare_requirements("lane_loss")]
    write_wheel(tmp_path / "wheels", "lane_units", 2, "VALUE = 3")
    assert [*map(compute_loss_in_task_process, specs)] == pytest.approx([1, 2])
    assert describe_torch_change(specs[1], None, open_input_reader(specs[1].inputs)) is None


@pytest.mark.long
def test_node_refuses_a_wheel_with_another_hash(tmp_path, prepare_requirements):
    spec = prepare_requirements("lane_loss==1")
    write_wheel(tmp_path / "wheels", "lane_loss", 1, "VALUE = 9")
    with pytest.raises(InputError, match="Hash mismatch"):
        compute_loss_in_task_process(spec)


def test_outage_of_the_index_is_no_bad_input(tmp_path, prepare_requirements, monkeypatch):
    monkeypatch.setenv("UV_HTTP_RETRIES", "0")
    with serve_directory(tmp_path / "wheels") as server:
        server.outage_status = 503
        monkeypatch.setenv("UV_DEFAULT_INDEX", server.url)
        (tmp_path / "uv.toml").write_text("")
        with pytest.raises(GradcodeError, match="503") as error:
            prepare_requirements("lane_loss==1")
    assert get_exit_status(error.value) == ExitStatus.FAILED


@pytest.mark.parametrize(
    ("requirement", "message"),
    [
        ("lane_loss==3", "uv failed"),
        ("lane_legacy", "lane.legacy 1 needs numpy<1"),
        ("lane_extra[legacy]", r"lane-extra\[legacy\] 1 needs numpy<1"),
        ("gradcode==0.1", "cannot replace gradcode"),
        ("lane_loss @ file:///lane_loss.whl", "no URL"),
        ("--index-url=other", "Expected package name"),
    ],
)
def test_requirement_is_refused(prepare_requirements, requirement, message):
    with pytest.raises(InputError, match=message):
        prepare_requirements(requirement)


def list_pins(lock):
    """Return the lines that are not hashes, after checking that a hash follows each."""
    lines = lock.decode().splitlines()
    assert all(line.startswith("    --hash=sha256:") for line in lines[1::2])
    return [line.removesuffix(" \\") for line in lines[::2]]


def create_activation_command(lock, statement):
    activation = "from gradcode.tasks.pytorch.requirements import activate_packages"
    return [sys.executable, "-c", f"{activation}; activate_packages({lock!r}); {statement}"]


def run_with_lock(lock, statement="import lane_loss; print(lane_loss.VALUE)"):
    """Return the output of statement in a new process of a node."""
    command = create_activation_command(lock, statement)
    result = subprocess.run(command, capture_output=True, text=True, timeout=120)
    assert result.returncode == 0, result.stderr
    return result.stdout.strip()


def configure_project(directory, monkeypatch, settings):
    """Make directory the working directory, with a pyproject.toml that has uv's configuration."""
    index_settings = (directory / "uv.toml").read_text().replace("no-cache = true", "")
    (directory / "uv.toml").unlink()
    (directory / "pyproject.toml").write_text(
        f'[project]\nname = "freight"\nversion = "1"\n[tool.uv]\n{index_settings}\n{settings}'
    )
    monkeypatch.delenv("UV_CONFIG_FILE")
    monkeypatch.chdir(directory)


@pytest.mark.usefixtures("prepare_requirements")
@pytest.mark.parametrize(
    "settings",
    [
        'pip = {index-url = "http://user:secret@127.0.0.1:1/", emit-index-url = true}',
        "pip = {emit-find-links = true, emit-index-annotation = true, emit-build-options = true}",
        'pip.output-file = "requirements.txt"',
        "pip = {universal = true, no-strip-extras = true, emit-marker-expression = true}",
        'pip.link-mode = "symlink"',
        'pip.target = "other"',
        'constraint-dependencies = ["urllib3<2"]',
        'override-dependencies = ["urllib3<2"]',
        'cache-dir = "requirements.txt/cache"',  # It cannot be created.
    ],
)
def test_uv_configuration_changes_neither_the_lock_nor_a_file(tmp_path, monkeypatch, settings):
    configure_project(tmp_path, monkeypatch, settings)
    (tmp_path / "requirements.txt").write_text("flask==3.0.0\n")
    names = {path.name for path in tmp_path.iterdir()}
    lock = lock_requirements(["lane_loss"])
    assert list_pins(lock) == ["lane-loss==2", "lane-units==1"]
    assert run_with_lock(lock) == "2"
    assert (tmp_path / "requirements.txt").read_text() == "flask==3.0.0\n"
    assert {path.name for path in tmp_path.iterdir()} == names | {f"gradcode-models-{os.getuid()}"}


@pytest.mark.usefixtures("prepare_requirements")
@pytest.mark.parametrize(
    "settings",
    [
        "pip.no-deps = true",
        'pip.no-emit-package = ["lane_units"]',
        'exclude-dependencies = ["lane_units"]',
        'override-dependencies = ["lane_loss==1"]',
        'override-dependencies = ["lane_units @ file://WHEELS/lane_units-1-py3-none-any.whl"]',
    ],
)
def test_lock_that_does_not_cover_the_requirements_is_refused(tmp_path, monkeypatch, settings):
    configure_project(tmp_path, monkeypatch, settings.replace("WHEELS", f"{tmp_path}/wheels"))
    with pytest.raises(InputError, match=r"which uv did not lock.*UV_NO_CONFIG"):
        lock_requirements(["lane_loss==2"])


@pytest.mark.usefixtures("prepare_requirements")
def test_constraint_variable_applies_only_to_the_lock(tmp_path, monkeypatch):
    (tmp_path / "constraints.txt").write_text("lane_loss<2\nurllib3<2")
    monkeypatch.setenv("UV_CONSTRAINT", str(tmp_path / "constraints.txt"))
    assert run_with_lock(lock_requirements(["lane_loss"])) == "1"


@pytest.mark.usefixtures("prepare_requirements")
def test_extra_of_a_fixed_package_is_locked(tmp_path):
    write_wheel(tmp_path / "wheels", "tqdm", 99, "")
    write_wheel(tmp_path / "wheels", "lane_progress", 1, "", "fsspec[tqdm]")
    assert list_pins(lock_requirements(["fsspec[tqdm]"])) == ["tqdm==99"]
    assert list_pins(lock_requirements(["lane_progress"])) == ["lane-progress==1", "tqdm==99"]
    assert lock_requirements(["fsspec", 'lane_loss; python_version < "3"']) == b""


@pytest.mark.usefixtures("prepare_requirements")
def test_locked_botocore_fits_the_s3_client_of_the_machine(tmp_path):
    pytest.importorskip("s3fs")
    for version in ("1.0", metadata.version("botocore"), "99"):
        write_wheel(tmp_path / "wheels", "botocore", version, "")
    expected = [f"botocore=={metadata.version('botocore')}"]
    assert list_pins(lock_requirements(["botocore"])) == expected
    with pytest.raises(InputError, match="botocore"):
        lock_requirements(["botocore==1.0"])


@pytest.mark.usefixtures("prepare_requirements")
def test_backport_does_not_replace_the_standard_library(tmp_path):
    write_wheel(tmp_path / "wheels", "dataclasses", 1, "")
    statement = "import dataclasses; print(dataclasses.dataclass.__name__)"
    assert run_with_lock(lock_requirements(["dataclasses"]), statement) == "dataclass"


@pytest.mark.usefixtures("prepare_requirements")
@pytest.mark.parametrize(
    ("pattern", "content"),
    [("lane_units.py", None), ("lane_units.py", b"VALUE = 7"), ("*.*", b""), ("*.*", None)],
    ids=["deleted_source", "changed_source", "power_loss", "deleted_files"],
)
def test_damaged_installation_is_replaced(tmp_path, pattern, content):
    assert run_with_lock(lock := lock_requirements(["lane_loss"])) == "2"
    (directory,) = tmp_path.glob("node/*/.packages-*")
    for path in list(filter(lambda path: path.is_file(), directory.rglob(pattern))):
        path.unlink() if content is None else path.write_bytes(content)
    assert run_with_lock(lock) == "2"
    assert list(tmp_path.glob("node/*/.packages-*")) == [directory]


@pytest.mark.usefixtures("prepare_requirements")
def test_only_installations_in_use_and_the_most_recent_ones_are_kept(tmp_path):
    locks = []
    for version in range(10, 17):
        write_wheel(tmp_path / "wheels", "lane_loss", version, f"VALUE = {version}")
        locks.append(lock_requirements([f"lane_loss=={version}"]))
    statement = "print(flush=True); input(); import lane_loss; print(lane_loss.VALUE)"
    command = create_activation_command(locks[0], statement)
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        process.stdout.readline()
        next(tmp_path.glob("node/*/.packages-*/*/*/METADATA")).unlink()
        assert [*map(run_with_lock, locks)] == [*map(str, range(10, 17))]
        assert process.communicate(b"\n")[0] == b"10\n"
    sources = sorted(path.read_text() for path in tmp_path.glob("node/*/.packages-*/*/*.py"))
    assert sources == [f"VALUE = {version}" for version in (10, 13, 14, 15, 16)]


@pytest.mark.usefixtures("prepare_requirements")
def test_directory_of_a_killed_installation_is_deleted(tmp_path):
    command = create_activation_command(lock := lock_requirements(["lane_loss"]), "")
    kill = "import os, subprocess; subprocess.run = lambda *_, **__: os.kill(os.getpid(), 9); "
    assert subprocess.run([*command[:2], kill + command[2]]).returncode == -signal.SIGKILL
    assert len(list(tmp_path.glob("node/*/*"))) == 1
    assert run_with_lock(lock) == "2"
    assert [path.name[:10] for path in tmp_path.glob("node/*/*")] == [".packages-"]
