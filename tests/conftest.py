import pytest

from gradcode.stores.disk_cache import DIRECTORY_VARIABLE


@pytest.fixture(scope="module", autouse=True)
def isolate_block_cache(tmp_path_factory):
    """Keep the workers of a test out of the user's cache, and out of that of other modules."""
    with pytest.MonkeyPatch.context() as environment:
        environment.setenv(DIRECTORY_VARIABLE, str(tmp_path_factory.mktemp("block-cache")))
        yield
