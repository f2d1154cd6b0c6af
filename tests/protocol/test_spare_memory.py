"""The memory that a worker offers for more than an equal share of the gradients."""

from unittest.mock import Mock

import pytest

from gradcode.nodes.worker import node


@pytest.mark.parametrize(
    ("parameter_count", "resident_bytes", "has_spare_gradient"),
    [(200e6, 1.2e9, True), (1e9, 5e9, False), (1e9, 14e9, False)],
)
def test_a_16_gb_worker_offers_only_what_its_job_leaves(
    monkeypatch, parameter_count, resident_bytes, has_spare_gradient
):
    """At its first probe, a worker of 1B parameters has allocated only 5 GB."""
    monkeypatch.setattr(node, "get_available_memory", lambda: 16.5e9 - resident_bytes)
    monkeypatch.setattr("psutil.Process.memory_info", lambda _: Mock(rss=resident_bytes))
    assert (node.measure_spare_bytes(parameter_count) >= parameter_count) == has_spare_gradient
