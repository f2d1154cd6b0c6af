"""A worker on which a job's factory raises an exception."""

import pytest
from polling import wait_until

from gradcode.job_file import load_job_config
from gradcode.nodes.local_cluster import LocalCluster

FACTORY = """
import os, psutil, torch

def create_model(directory):
    if any(os.path.exists(f"{directory}/{item.pid}") for item in psutil.Process().parents()):
        raise ModuleNotFoundError("No module named 'absent'")
    inputs = torch.randn(100, 8)
    dataset = torch.utils.data.TensorDataset(inputs, inputs[:, :1])
    return torch.nn.Linear(8, 1), torch.nn.MSELoss(), dataset
"""


@pytest.mark.long
def test_worker_repeats_a_failed_load_and_is_available_after_the_job(tmp_path):
    pytest.importorskip("torch")
    (tmp_path / "model.py").write_text(FACTORY)
    settings = [f"coding.max_{name}=0" for name in ("liars", "stragglers", "colluders")]
    settings += [f"model.factory={tmp_path}/model.py:create_model", "training.steps=1000000"]
    config = load_job_config(None, [*settings, f'model.arguments={{directory="{tmp_path}"}}'])
    with LocalCluster(tmp_path / "run", 3) as cluster:
        client, names = cluster.client, cluster.names("worker")

        def list_states():
            return sorted(node.state for node in client.get_status().nodes)

        markers = [tmp_path / str(cluster.get_pid(name)) for name in names]
        for marker in markers:
            marker.touch()
        client.submit(config, 3)
        wait_until(lambda: list_states() == ["incompatible"] * 3, interval=0.1)
        markers[0].unlink()
        wait_until(lambda: "active" in list_states(), interval=0.1)
        client.stop()
        assert all(map(cluster.is_running, names))
        wait_until(lambda: list_states() == ["active"] * 3)
