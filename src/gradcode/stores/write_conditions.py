"""The conditions of a compare-and-swap on S3 or over HTTP."""

from gradcode.stores.blobs import put_object, read_file_with_etag

PROBE_FILE = ".condition-probe"
MISMATCHED_ETAG = f'"{"0" * 32}"'


def read_write_condition(location: str, relative_path: str) -> tuple[bytes | None, dict[str, str]]:
    """Return a file's content, and the headers that fail a PUT if it has any other, or else {}."""
    if (result := read_file_with_etag(location, relative_path)) is None:
        return None, {"If-None-Match": "*"}
    data, etag = result
    return data, {"If-Match": etag} if etag and not etag.startswith(
        "W/"
    ) else {}  # W/ never matches.


def is_condition_enforced(location: str, condition: dict[str, str]) -> bool:
    """Return whether a PUT with the header of condition and a false value is rejected.

    Some servers ignore the header, and s3fs drops it if the installed botocore lacks it.
    """
    if not condition:
        return False
    false_condition = {"If-Match": MISMATCHED_ETAG} if "If-Match" in condition else condition
    put_object(location, PROBE_FILE, PROBE_FILE.encode())
    return not put_object(location, PROBE_FILE, PROBE_FILE.encode(), false_condition)
