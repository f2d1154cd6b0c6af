"""A command deletes or overwrites only what gradcode has written."""

import errno
import itertools
import json
import shutil
from contextlib import closing
from pathlib import Path
from unittest.mock import Mock

import pytest
from cli.cli_fixtures import read_json

from gradcode.client import export_directory
from gradcode.client.export_directory import list_files, replace_export
from gradcode.errors import InputError
from gradcode.nodes.local_cluster import LocalCluster
from gradcode.storage.database import Database
from gradcode.tasks.forecast_model import DESCRIPTION_FILE


@pytest.fixture
def run(stored_run, tmp_path):
    return shutil.copytree(stored_run, tmp_path / "run")


def write_files(directory, files):
    for name, text in files.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_text(text)


def read_files(directory):
    paths = (path for path in directory.rglob("*") if path.is_file())
    return {str(path.relative_to(directory)): path.read_text("latin-1") for path in paths}


def write_export(directory, files):
    with replace_export(directory) as new_directory:
        write_files(new_directory, files)
        provenance = {"job_id": "job", "model_digest": "", "files": list_files(new_directory)}
        write_files(new_directory, {"provenance.json": json.dumps(provenance)})


def test_export_keeps_the_other_files_of_its_directory(run, tmp_path, call_main):
    model, files = tmp_path / "model", {"forecast.csv": "1", "tables/2024/a.csv": "2"}
    call_main("export", run, "--output-dir", model, "--version=1")
    write_files(model, files)
    (model / "link").symlink_to(run)
    model.chmod(0o700)
    call_main("export", run, "--output-dir", model, "--version=2")
    assert read_json(model / "provenance.json")["version"] == 2
    assert read_files(model).items() >= files.items()
    assert model.stat().st_mode & 0o777 == 0o700
    assert (model / "link" / "replicas").is_dir()
    assert sorted(path.name for path in tmp_path.iterdir()) == ["model", "run"]


def test_provenance_of_another_program_is_not_an_export(run, tmp_path, call_main):
    files = {"provenance.json": '{"builder": "ci"}', "table.csv": "1"}
    write_files(tmp_path / "project", files)
    call_main("export", run, "--output-dir", tmp_path / "project", expected_status=2)
    assert read_files(tmp_path / "project") == files


def test_export_of_an_earlier_release_loses_only_its_own_files(tmp_path):
    description = {"file_name": "net.py", "module_files": ["lib/a.py", "old/b.py"]}
    own_names = ["model.safetensors", "net.py", *description["module_files"]]
    write_files(model := tmp_path / "model", dict.fromkeys(own_names, "old"))
    write_files(model, {"torch_model.json": json.dumps(description)})
    write_files(model, {"provenance.json": '{"job_id": "job", "model_digest": ""}'})
    write_files(model, user_files := {"lib/notes.txt": "1", "new/notes.txt": "2"})
    write_export(model, new_files := {"lib/a.py": "new", "new/c.py": "new"})
    (model / "provenance.json").unlink()
    assert read_files(model) == user_files | new_files


def test_export_does_not_overwrite_a_file_that_the_earlier_export_lacks(tmp_path):
    write_export(tmp_path / "model", {"model.json": "old"})
    write_files(tmp_path / "model", {"net.py": "the user's"})
    expected = read_files(tmp_path)
    with pytest.raises(InputError, match=r"net\.py"):
        write_export(tmp_path / "model", {"net.py": "new"})
    assert read_files(tmp_path) == expected


@pytest.mark.parametrize("rewritten_files", [{}, {"a.csv": "rewritten"}])
def test_export_restores_the_files_that_an_interrupted_one_has_displaced(
    tmp_path, monkeypatch, rewritten_files
):
    write_export(model := tmp_path / "model", {"model.json": "old"})
    write_files(model, files := {"a.csv": "1", "b.csv": "2", "tables/c.csv": "3"})
    with monkeypatch.context() as patch:
        patch.setattr("gradcode.client.export_directory._remove_old_export", lambda *_: None)
        write_export(model, {"model.json": "interrupted"})
    write_files(model, rewritten_files)
    write_export(model, {"model.json": "new"})
    assert read_files(model).items() >= (files | rewritten_files).items()
    assert [path.name for path in tmp_path.glob("model.swap-*/*")] == list(rewritten_files)


def test_dataset_json_of_another_program_is_not_replaced(
    job_file, tmp_path, call_main, monkeypatch
):
    monkeypatch.setattr("signal.signal", lambda *_: None)
    write_files(tmp_path, files := {"inputs/dataset.json": '[{"label": 1}]'})
    for arguments in (
        ["prepare", job_file.parent / "history.csv", tmp_path / "inputs"],
        ["train", job_file, "--output-dir", tmp_path, "--workers=4", "--steps=1"],
    ):
        assert "dataset.json exists" in call_main(*arguments, expected_status=2).err
        assert read_files(tmp_path).items() >= files.items()


def test_double_colon_in_a_local_path_is_literal(run, tmp_path, call_main):
    call_main("export", run, "--output-dir", tmp_path / "demand")
    expected = read_files(tmp_path / "demand")
    call_main("export", run, "--output-dir", tmp_path / "demand::trial/first", "--version=1")
    assert read_files(tmp_path / "demand") == expected
    assert read_files(tmp_path / "demand::trial/first").keys() == expected.keys()


@pytest.mark.parametrize(
    "arguments",
    ["export run --output-dir {}", "train {} --output-dir new", "status {}", "generate {}.csv"],
)
def test_url_in_place_of_a_local_path_is_refused(run, tmp_path, call_main, monkeypatch, arguments):
    monkeypatch.chdir(tmp_path)
    url = "sftp://user:s3cr3t@127.0.0.1/model"
    output = call_main(*arguments.format(url).split(), expected_status=2)
    assert "s3cr3t" not in output.out + output.err
    assert list(tmp_path.iterdir()) == [run]


@pytest.mark.parametrize(
    "names",
    [
        ["credentials/key.json"],
        ["credentials/authority/ca-key.pem", "lock"],
        ["inputs/blobs/0"],
        ["processes.json"],
        ["summary.json"],
        ["report.html"],
    ],
)
def test_train_replaces_no_file_of_the_user(job_file, tmp_path, call_main, monkeypatch, names):
    monkeypatch.setattr("signal.signal", lambda *_: None)
    write_files(tmp_path, files := dict.fromkeys(names, "{}"))
    options = ["--output-dir", tmp_path, "--workers=4", "--steps=1"]
    output = call_main("train", job_file, *options, expected_status=2)
    assert names[0].split("/")[0] in output.err
    assert read_files(tmp_path) == files


@pytest.mark.long
@pytest.mark.parametrize("has_credentials", [False, True])
def test_cluster_starts_after_an_interrupted_first_start(tmp_path, monkeypatch, has_credentials):
    with monkeypatch.context() as patch, pytest.raises(TypeError):
        patch.setattr("gradcode.nodes.local_cluster.ForkServer", None)
        LocalCluster(tmp_path, 0).__enter__()
    write_files(tmp_path, {"credentials/key.json": "1"})
    if not has_credentials:  # The marker gets the cluster id once they are complete.
        write_files(tmp_path, {"credentials/.local-cluster": ""})
    with LocalCluster(tmp_path, 0) as cluster:
        cluster.client.timeout = 120
        assert cluster.client.get_ledger().job is None
    assert (tmp_path / "credentials/key.json").read_text() == "1"


def test_resumed_run_leaves_the_credentials_of_another_cluster(run, call_main, monkeypatch):
    (run / "lock").touch()
    with closing(Database(run / "replicas" / "coordinator-0")) as database:
        database.update_state(owner="coordinator-0 of cluster 0123456789abcdef")
    call_main("init", run / "credentials", *["--coordinator=east=127.0.0.1"] * 3)
    expected = read_files(run / "credentials")
    monkeypatch.setattr("gradcode.nodes.local_cluster.ForkServer", None)
    with pytest.raises(InputError, match="another cluster"):
        LocalCluster(run, 0).__enter__()
    assert read_files(run / "credentials") == expected


@pytest.fixture
def volume(tmp_path, monkeypatch):
    """Return an empty directory that behaves like the mount point of an ext4 volume."""
    (directory := tmp_path / "volume" / "lost+found").mkdir(parents=True)
    busy_error = OSError(errno.EBUSY, "Device or resource busy")
    monkeypatch.setattr(export_directory, "replace_directory", Mock(side_effect=busy_error))
    monkeypatch.setattr("os.path.ismount", lambda path: Path(path) == directory.parent)
    return directory.parent


@pytest.mark.parametrize("is_bind_mount", [False, True])
def test_export_to_a_mount_point_replaces_the_earlier_one(volume, monkeypatch, is_bind_mount):
    if is_bind_mount:  # It has the device number of its parent.
        monkeypatch.setattr("os.path.ismount", lambda path: False)
    write_export(volume, {DESCRIPTION_FILE: "1", "code/old.py": "1"})
    write_files(volume, {"forecast.csv": "user"})
    write_export(volume, {DESCRIPTION_FILE: "2", "package/new.py": "2"})
    files = read_files(volume)
    assert files.pop("provenance.json")
    assert files == {DESCRIPTION_FILE: "2", "package/new.py": "2", "forecast.csv": "user"}
    assert {path.name for path in volume.iterdir() if path.is_dir()} == {"lost+found", "package"}
    with pytest.raises(InputError, match="not a part of the earlier export"):
        write_export(volume, {DESCRIPTION_FILE: "3", "forecast.csv": "3"})
    assert read_files(volume).items() >= files.items()
    assert list(volume.parent.iterdir()) == [volume]


@pytest.mark.parametrize("move_count", range(3))
def test_interrupted_export_to_a_mount_point_is_not_a_model(volume, monkeypatch, move_count):
    write_export(volume, {DESCRIPTION_FILE: "1", "weights": "1"})
    move_file, counter = Path.replace, itertools.count()

    def move_or_interrupt(source, target):
        if next(counter) == move_count:
            raise KeyboardInterrupt
        return move_file(source, target)

    monkeypatch.setattr(Path, "replace", move_or_interrupt)
    with pytest.raises(KeyboardInterrupt):
        write_export(volume, {DESCRIPTION_FILE: "2", "weights": "2"})
    assert not (volume / DESCRIPTION_FILE).exists() and "1" not in read_files(volume).values()
    write_export(volume, files := {DESCRIPTION_FILE: "3", "weights": "3"})
    assert read_files(volume).items() >= files.items()
