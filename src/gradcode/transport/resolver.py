"""Name lookups that outlast an outage of DNS, by keeping each name's last addresses (RFC 8767).

Every peer is authenticated by its key, so a stale address costs only a failed connection.
"""

import asyncio
import ipaddress
import logging
import os
import socket
import threading
import time
from concurrent.futures import Future
from contextlib import suppress
from dataclasses import dataclass
from functools import lru_cache

logger = logging.getLogger(__name__)
STALE_ANSWER_SECONDS = 0.2  # A slower lookup is answered with the last addresses, if there are any.
MAX_HOST_COUNT = 4096

Address = tuple[socket.AddressFamily, str]


@dataclass
class HostRecord:
    host: str
    addresses: tuple[Address, ...] = ()
    error: str = ""  # Of the last lookup.
    lookup: Future[None] | None = None
    started_at: float = 0.0

    def start_lookup(self) -> Future[None]:
        """Callers share one thread, since a lookup can block for a minute and has no cancel."""
        if self.lookup is None or self.lookup.done():
            self.lookup, self.started_at = Future(), time.monotonic()
            self.lookup.set_running_or_notify_cancel()
            threading.Thread(target=self._run_lookup, args=[self.lookup], daemon=True).start()
        return self.lookup

    def _run_lookup(self, lookup: Future[None]) -> None:
        try:
            results = socket.getaddrinfo(self.host, None, type=socket.SOCK_STREAM)
            self.addresses = tuple((item[0], str(item[4][0])) for item in results)
            self.error = ""
        except (OSError, UnicodeError) as error:
            is_new, self.error = not self.error, f"the DNS lookup of {self.host} failed: {error}"
            if is_new and self.addresses:
                logger.warning("%s; using its last addresses", self.error)
            elif is_new:
                logger.warning("%s", self.error)
        finally:
            lookup.set_result(None)


_get_record = lru_cache(MAX_HOST_COUNT)(HostRecord)
os.register_at_fork(after_in_child=_get_record.cache_clear)  # A child lacks the lookups' threads.


async def resolve_host(host: str) -> tuple[Address, ...]:
    """Return the addresses of host. Raise OSError only if this process has never known one."""
    with suppress(ValueError):
        is_ipv6 = ipaddress.ip_address(host).version == 6
        return ((socket.AF_INET6 if is_ipv6 else socket.AF_INET, host),)
    record = _get_record(host)
    lookup = asyncio.wrap_future(record.start_lookup())
    seconds = record.started_at + STALE_ANSWER_SECONDS - time.monotonic()
    with suppress(TimeoutError):
        await asyncio.wait_for(lookup, seconds if record.addresses else None)
    if not record.addresses:
        raise OSError(record.error)
    return record.addresses
