"""Predictions for a job on a fleet: bits, copies, resources and step time."""

from gradcode.planning.fleet import Fleet, choose_relay_count
from gradcode.planning.resources import check_resources

__all__ = ["Fleet", "check_resources", "choose_relay_count"]
