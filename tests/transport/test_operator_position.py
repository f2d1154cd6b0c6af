"""A request carries the position that any process of its operator has stored."""

from unittest.mock import Mock

from gradcode.client.https import HttpsServer
from gradcode.client.remote import RemoteCluster
from gradcode.pki.position_file import PositionFile
from gradcode.schema.position import POSITION_HEADER, LogPosition, decode_position


def test_client_sends_the_position_that_another_process_stored_later(
    credentials, tmp_path, monkeypatch
):
    send_request = Mock(return_value=(Mock(status=200, getheader=lambda *_: ""), b""))
    monkeypatch.setattr(HttpsServer, "send_request", send_request)
    remote = RemoteCluster(tmp_path / "cluster/operator")
    for recovery_ids, version in [(("a",), 5), (("a",), 40), (("a", "b"), 3)]:
        position = LogPosition(recovery_ids, {"job": (version, "digest")})
        PositionFile(remote.credentials).advance_position(position)
        remote.send_request("GET", "/v1/ledger")
        assert decode_position(send_request.call_args.args[-1].get(POSITION_HEADER, "")) == position
