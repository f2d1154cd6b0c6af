"""The conditions of a compare-and-swap on S3 or over HTTP."""

from gradcode.stores.blobs import call_store, is_http_url, put_object

PROBE_FILE = ".condition-probe"
MISMATCHED_ETAG = f'"{"0" * 32}"'


def read_write_condition(location: str, relative_path: str, is_absent: bool) -> dict[str, str]:
    """Return the headers that fail a PUT if the file changes from now on, or {} if none can."""
    if is_absent:
        return {"If-None-Match": "*"}
    options = {} if is_http_url(location) else {"refresh": True}
    info = call_store(location, relative_path, lambda store, path: store.info(path, **options))
    etag = info.get("ETag", "")
    return {"If-Match": etag} if etag and not etag.startswith("W/") else {}  # W/ never matches.


def is_condition_enforced(location: str, condition: dict[str, str]) -> bool:
    """Return whether a PUT with the header of condition and a false value is rejected.

    Some servers ignore the header, and s3fs drops it if the installed botocore lacks it.
    """
    if not condition:
        return False
    false_condition = {"If-Match": MISMATCHED_ETAG} if "If-Match" in condition else condition
    put_object(location, PROBE_FILE, PROBE_FILE.encode())
    return not put_object(location, PROBE_FILE, PROBE_FILE.encode(), false_condition)
