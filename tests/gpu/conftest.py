import pytest
from gpu.emulated_driver import install_driver

from gradcode.gpu.selection import open_device


@pytest.fixture(scope="module")
def device():
    """The device of `--device cuda` in this process."""
    with pytest.MonkeyPatch.context() as monkeypatch:
        install_driver(monkeypatch.setattr)
        yield open_device()
    open_device.cache_clear()
