"""The client of a cluster, and what an operator does with a job: submit, watch and export it."""

from gradcode.client.client import Client, ClusterUnavailable

__all__ = ["Client", "ClusterUnavailable"]
