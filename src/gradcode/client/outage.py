"""Waits for a dataset's store that is unavailable."""

import logging
import time
from collections.abc import Callable
from typing import TypeVar

from gradcode.errors import find_store_error
from gradcode.schema.job import JobInputs

logger = logging.getLogger(__name__)
Result = TypeVar("Result")
OUTAGE_TIMEOUT_SECONDS = 600.0
RETRY_SECONDS = 2.0


def retry_during_outage(
    inputs: JobInputs, operation: Callable[[], Result], timeout: float = OUTAGE_TIMEOUT_SECONDS
) -> Result:
    """Repeat operation for up to timeout seconds while a dataset at a URL is unreadable."""
    from gradcode.stores.blobs import has_remote_dataset

    deadline, has_warned = time.monotonic() + timeout, False
    while True:
        try:
            return operation()
        except Exception as error:
            store_error = find_store_error(error)
            if not (store_error and has_remote_dataset(inputs) and time.monotonic() < deadline):
                raise
            if not has_warned:
                logger.warning("waiting for the dataset's store: %s", store_error)
            has_warned = True
        time.sleep(RETRY_SECONDS)
