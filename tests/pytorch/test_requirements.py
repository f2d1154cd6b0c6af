"""model.requirements, with wheels from a local directory and no index."""

import sys
import tempfile
import zipfile

import pytest
from torch_jobs import compute_gradient, prepare_job

from gradcode.errors import InputError
from gradcode.stores.blobs import open_input_reader
from gradcode.tasks.pytorch.resume import describe_torch_change
from gradcode.tasks.registry import create_task

pytest.importorskip("uv")
FACTORY = """
import torch, lane_loss

def create_model():
    samples = [(torch.ones(1), torch.ones(1))]
    return torch.nn.Linear(1, 1), lambda x, y: (0 * x).mean() + lane_loss.VALUE, samples
"""


def write_wheel(directory, name, version, source, requirement=None):
    with zipfile.ZipFile(directory / f"{name}-{version}-py3-none-any.whl", "w") as wheel:
        metadata = f"Metadata-Version: 2.1\nName: {name}\nVersion: {version}\n"
        files = {
            "METADATA": metadata + (f"Requires-Dist: {requirement}\n" if requirement else ""),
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


@pytest.mark.parametrize(
    ("requirement", "message"),
    [
        ("lane_loss==3", "uv failed"),
        ("lane_legacy", "lane_legacy 1 needs numpy<1"),
        ("gradcode==0.1", "cannot replace gradcode"),
        ("lane_loss @ file:///lane_loss.whl", "no URL"),
        ("--index-url=other", "Expected package name"),
    ],
)
def test_requirement_is_refused(prepare_requirements, requirement, message):
    with pytest.raises(InputError, match=message):
        prepare_requirements(requirement)
