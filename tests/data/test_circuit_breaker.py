import threading

import pytest
from cli.cli_fixtures import wait_until

from gradcode.stores import circuit_breaker
from gradcode.stores.circuit_breaker import CircuitBreaker


def try_read(breaker, digest):
    try:
        return breaker.read_blob(digest)
    except OSError:
        return None


def test_hanging_store_fails_calls_and_its_late_answer_is_used(monkeypatch):
    is_answering, requests = threading.Event(), []

    def read_blob(digest):
        requests.append(digest)
        is_answering.wait()
        return digest.encode()

    breaker = CircuitBreaker(read_blob)
    monkeypatch.setattr(circuit_breaker, "WAIT_SECONDS", 0.01)
    with pytest.raises(OSError, match="has not answered"):
        breaker.read_blob("a")
    monkeypatch.setattr(circuit_breaker, "WAIT_SECONDS", 3600)  # No further call may wait.
    assert not any(try_read(breaker, str(index)) for index in range(200))
    is_answering.set()
    assert wait_until(lambda: try_read(breaker, "a")) == b"a"
    assert requests.count("a") == 1
    assert len(requests) <= circuit_breaker.MAX_PENDING_COUNT


def test_missing_blob_does_not_open_the_breaker_and_a_failure_does_until_a_success():
    errors = [FileNotFoundError("absent"), OSError("HTTP status 503")]

    def read_blob(digest):
        if errors:
            raise errors.pop(0)
        return b"data"

    breaker = CircuitBreaker(read_blob)
    with pytest.raises(FileNotFoundError):
        breaker.read_blob("a")
    with pytest.raises(OSError, match="503"):
        breaker.read_blob("b")
    assert wait_until(lambda: try_read(breaker, "b")) == b"data"
    assert breaker.read_blob("c") == b"data"
