"""A restart can overlap the end of the injection, after which the cluster closes."""

import threading
from contextlib import nullcontext
from unittest.mock import Mock, patch

import pytest

from gradcode.errors import GradcodeError
from gradcode.testing.faults import parse_faults
from gradcode.testing.injector import inject_faults


@pytest.mark.parametrize("is_stopped", [False, True])
def test_failed_restart_is_an_error_only_before_the_stop(tmp_path, is_stopped):
    stop, cluster = threading.Event(), Mock()
    cluster.get_credentials_directory.return_value = tmp_path / "operator"
    cluster.names.return_value = ["worker-0"]

    def start_node(name):
        if is_stopped:
            stop.set()
        raise GradcodeError("the fork server exited")

    cluster.start_node.side_effect = start_node
    faults = parse_faults({"faults": [{"kind": "kill", "count": 1, "duration_s": 0.01}]})
    expectation = nullcontext() if is_stopped else pytest.raises(GradcodeError, match="fork server")
    with patch("gradcode.testing.injector.Client"), expectation:
        inject_faults(faults, cluster, stop)
    cluster.start_node.assert_called_once_with("worker-0")
