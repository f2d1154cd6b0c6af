"""The nodes build the dataset that fits the submission's tensors."""

from contextlib import closing

import numpy as np
import pytest
from torch_jobs import compute_gradient, prepare_job

from gradcode.stores.blobs import open_input_reader
from gradcode.tasks.registry import create_task

SOURCE = """
import numpy as np, torch

def create_model():
    items = np.random.default_rng(0).integers(0, 400, 4000)
    vocabulary = np.argsort(-np.bincount(items))  # By frequency, with ties.
    model = torch.nn.Embedding.from_pretrained(torch.tensor(vocabulary[:, None]).float(), False)
    codes, targets = torch.tensor(np.argsort(vocabulary)[items]), torch.tensor(items[:, None] + 1.0)
    return model, torch.nn.L1Loss(), torch.utils.data.TensorDataset(codes, targets.float())
"""


@pytest.mark.long
def test_nodes_encode_items_with_the_vocabulary_of_the_initial_weights(tmp_path):
    introspection = pytest.importorskip("numpy.lib.introspect")
    target = introspection.opt_func_info("^exp$", "float64")["exp"]["dd"]["current"]
    if "512" not in target and "V4" not in target:
        pytest.skip("needs AVX-512")
    (file := tmp_path / "model.py").write_text(SOURCE)
    spec = prepare_job(tmp_path, "create_model", file=file)
    with closing(create_task(spec, open_input_reader(spec.inputs))) as task:
        loss = compute_gradient(task, task.create_weights())[0]
    # Each item's initial weight is 1 below its target.
    assert np.isclose(loss, spec.get_sample_count(0) / spec.batch_size)
