"""A coordinator's Sessions on a mock replica."""

from unittest.mock import Mock

from gradcode.nodes.coordinator.revocations import CoordinatorRevocations
from gradcode.nodes.coordinator.sessions import Sessions
from gradcode.schema.position import LogPosition


def create_sessions(credentials, replica=None, get_control=lambda: None):
    replica = replica or Mock()
    replica.founding_id, replica.data_loss_id = "", None
    replica.get_position = lambda streams: LogPosition((), {})
    revocations = CoordinatorRevocations(credentials, replica)
    return Sessions(credentials, replica, get_control, None, revocations)
