"""Imported by the fork server. The followers own slices with one lane too."""

from gradcode.protocol.leader import placement

placement.MIN_STREAMED_PARAMETER_COUNT = 0
