"""Which foundings make the cluster wait for the authority.

The coordinators have lost their own files of revocation records, as on Kubernetes.
"""

import os
from unittest.mock import Mock

import msgspec
import pytest
from aiohttp import web
from storage.replica_cluster import ALL

from gradcode.nodes.coordinator import authorization
from gradcode.nodes.coordinator.revocations import CoordinatorRevocations
from gradcode.pki.credentials import Credentials
from gradcode.schema.records import CONTROL_STREAM, ControlState
from gradcode.storage.decisions import has_intact_majority
from gradcode.storage.messages import Status

DISKS = {
    "intact": Status("", "", is_complete=True),
    "copied": Status("", "", is_complete=True, is_copy=True),
    "empty": Status("", ""),
    "accepting": Status("", "", is_complete=True, accept_data_loss=True),
}


@pytest.mark.parametrize(
    ("disks", "expected"),
    [
        ("intact intact empty", True),
        ("intact intact copied", True),
        ("intact copied empty", False),
        ("copied copied copied", False),
        ("empty empty empty", False),
        ("intact intact accepting", False),
    ],
)
def test_only_two_intact_disks_prove_that_no_record_is_lost(disks, expected):
    assert has_intact_majority([DISKS[disk] for disk in disks.split()]) == expected


@pytest.mark.long
async def test_restore_without_accept_data_loss_serves_no_revoked_operator(cluster, monkeypatch):
    identity = Credentials.load(cluster.directory / "credentials" / "operator").identity
    monkeypatch.setattr(authorization, "get_request_identity", lambda request: identity)

    async def check_request_after_reboot():
        cluster.reboot_hosts(*ALL)
        await cluster.start(*ALL)
        await cluster[0].campaign()
        credentials = Credentials.load(cluster.get_credentials_directory(0))
        revocations = CoordinatorRevocations(credentials, cluster[0])
        await authorization.Authorizer(cluster[0], revocations).check_request(Mock(headers={}))

    async def save_control(leadership, **fields):
        control = ControlState(revocations_founding_id=cluster[0].founding_id, **fields)
        await leadership.append(CONTROL_STREAM, msgspec.msgpack.encode(control))

    await save_control(await cluster.bootstrap())
    assert len({cluster[index].founding_id for index in ALL} - {""}) == 1
    await cluster.stop(*ALL)
    for index in ALL:
        cluster.back_up_disk(index)
    await cluster.start(*ALL)
    await save_control(await cluster[0].campaign(), revoked=(identity.name,))

    await cluster.stop(*ALL)
    for path in cluster.directory.glob("data-*/**/*"):  # Kubernetes may do this at each mount.
        os.chown(path, -1, os.getgid())
    with pytest.raises(web.HTTPForbidden):  # The cluster does not wait for the authority.
        await check_request_after_reboot()

    await cluster.stop(*ALL)
    for index in ALL:
        cluster.restore_disk(index)
    for _ in range(2):  # A further reboot does not end the wait.
        with pytest.raises(web.HTTPPreconditionRequired):
            await check_request_after_reboot()
        await cluster.stop(*ALL)
