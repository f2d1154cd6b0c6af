import pytest

from gradcode.stores.disk_cache import DIRECTORY_VARIABLE


@pytest.fixture(scope="module", autouse=True)
def isolate_block_cache(tmp_path_factory):
    """Keep the workers of a test out of the user's cache, and out of that of other modules."""
    with pytest.MonkeyPatch.context() as environment:
        environment.setenv(DIRECTORY_VARIABLE, str(tmp_path_factory.mktemp("block-cache")))
        yield


def pytest_collection_modifyitems(items):
    """Start the recorded fault runs first. They take minutes each, and would otherwise end last."""
    items.sort(key=lambda item: item.path.parent.name != "history")
