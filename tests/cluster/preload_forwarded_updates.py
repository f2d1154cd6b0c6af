"""Imported only by the fork server. Roots forward every slice, and children log its receipt."""

import os

from gradcode.protocol.owner import core
from gradcode.protocol.relay.forwarding import ForwardedSlices

core.MIN_LARGE_UPDATE_BYTES = core.DIRECT_PUSH_COUNT = 0


def log_calls(name):
    method = getattr(ForwardedSlices, name)

    def log_call(*arguments):
        with open(os.environ["TERM_LOG_FILE"], "a") as file:
            file.write(f"{name}\n")
        method(*arguments)

    setattr(ForwardedSlices, name, log_call)


log_calls("handle_offer")
log_calls("handle_root_slice")
