"""A node's links to dispatchers across the directories of successive leaders."""

from types import SimpleNamespace
from unittest.mock import MagicMock

from gradcode.nodes import links
from gradcode.protocol.messages import DISPATCHER_INFIX, PROTOCOL_VERSION, Heartbeat, Hello

FIRST, SECOND = (f"coordinator-0{DISPATCHER_INFIX}{index}" for index in range(2))


def test_links_stay_open_while_a_new_leader_names_them_one_at_a_time(monkeypatch):
    created = {}

    def create_link(credentials, name, *arguments):
        assert name not in created
        created[name] = SimpleNamespace(is_down=False, close=MagicMock(), send=MagicMock())
        return created[name]

    monkeypatch.setattr(links, "Link", create_link)
    node_links = links.CoordinatorLinks(MagicMock(), Hello(PROTOCOL_VERSION), MagicMock(), ())
    for names in ((FIRST, SECOND), (FIRST,), (FIRST, SECOND)):
        node_links.connect_dispatchers(names)
        node_links.send_frame(SECOND, Heartbeat())
    assert (created[SECOND].send.call_count, created[SECOND].close.call_count) == (3, 0)
    node_links.connect_dispatchers(())
    assert [link.close.call_count for link in created.values()] == [1, 1]
