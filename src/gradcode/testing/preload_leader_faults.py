"""Imported by the process that forks the nodes of a local cluster with leader faults."""

from gradcode.testing.leader_faults import patch_nodes

patch_nodes()
