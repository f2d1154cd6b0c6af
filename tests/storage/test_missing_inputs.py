"""The leader refuses a submission whose uploaded inputs retention has deleted."""

import asyncio
import shutil
from unittest.mock import Mock

import pytest

from gradcode.errors import InputError
from gradcode.job_file import load_job_config
from gradcode.nodes.coordinator.retention import Retention
from gradcode.schema.job import create_job_spec
from gradcode.stores.blobs import open_input_reader
from gradcode.tasks.registry import list_blobs, prepare_inputs


@pytest.mark.parametrize("is_pinned_on_the_leader", [True, False])
def test_submission_is_refused_if_any_one_input_is_missing(tmp_path, is_pinned_on_the_leader):
    config = load_job_config(None, ["model.parameters=20000", "training.batch_size=64"])
    (input_directory := tmp_path / "inputs").mkdir()
    spec = create_job_spec("job", config, prepare_inputs(config, input_directory), 7)
    read_input = open_input_reader(spec.inputs)
    blobs = {key: read_input(key) for key in set().union(*list_blobs(spec.inputs, read_input))}

    def check_inputs(stored_blobs):
        async def read_blob(digest):
            return stored_blobs[digest]

        async def mark_pins_used(digests):
            return [key for key in digests if is_pinned_on_the_leader and key in stored_blobs]

        replica = Mock(read_blob=read_blob, mark_pins_used=mark_pins_used)
        asyncio.run(Retention(replica, tmp_path).check_inputs_are_stored(spec))

    check_inputs({})  # The leader reads the inputs of `train` from their directory.
    shutil.rmtree(input_directory)
    check_inputs(blobs)
    assert len(blobs) > 2
    for digest in blobs:
        with pytest.raises(InputError, match=f"input {digest} of job job has been deleted"):
            check_inputs({key: data for key, data in blobs.items() if key != digest})
