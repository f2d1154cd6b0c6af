"""Validates every response of an HTTP server or of S3, whichever library call sent the request.

The libraries accept any status below 400, although only a few confirm a read or a write.
"""

import re
from collections.abc import Mapping
from http import HTTPStatus
from typing import Any

_COMPRESSIONS = ("gzip", "deflate", "br", "zstd", "compress")
_HTTP_WRITE_STATUSES = (HTTPStatus.OK, HTTPStatus.CREATED, HTTPStatus.NO_CONTENT)


class UnexpectedResponse(OSError):
    """A response has a status below 400, but does not confirm its request."""


def _is_requested_range(requested_range: str, content_range: str) -> bool:
    request = re.fullmatch(r"bytes=(\d*)-(\d*)", requested_range)
    response = re.fullmatch(r"bytes (\d+)-(\d+)/(\d+|\*)", content_range)
    if not (request and response):
        return False
    first, last = int(response[1]), int(response[2])
    size = last + 1 if response[3] == "*" else int(response[3])
    if not request[1]:
        return (first, last) == (max(size - int(request[2]), 0), size - 1)
    return (first, last) == (int(request[1]), min(int(request[2] or size), size - 1))


def check_response(
    method: str, status: int, requested_range: str, headers: Mapping[str, str], is_s3: bool
) -> None:
    """Raise UnexpectedResponse unless a status below 400 confirms the request."""
    if status == HTTPStatus.PARTIAL_CONTENT and method == "GET":
        is_valid = _is_requested_range(requested_range, headers.get("Content-Range", ""))
    elif method == "DELETE" or (method == "PUT" and not is_s3):
        is_valid = status in _HTTP_WRITE_STATUSES
    else:
        # s3fs would take the start of a whole object for the range.
        ignores_range = is_s3 and requested_range and not requested_range.startswith("bytes=0-")
        is_valid = status == HTTPStatus.OK and not ignores_range
    if not is_valid and status < HTTPStatus.BAD_REQUEST:
        raise UnexpectedResponse(
            f"the store answered a {method} with the unexpected status {status}"
        )


async def check_http_response(response: Any) -> None:
    """The raise_for_status of an aiohttp session. Its callers handle the statuses from 400."""
    request = (response.history or [response])[0].request_info
    try:
        if response.method != request.method:
            raise UnexpectedResponse(f"the store redirected a {request.method} to a GET")
        requested_range = request.headers.get("Range", "")
        check_response(request.method, response.status, requested_range, response.headers, False)
        encoding = get_content_encoding(response)
        is_accepted = encoding in ("identity", request.headers.get("Accept-Encoding"))
        if request.method == "GET" and response.ok and not is_accepted:
            raise UnexpectedResponse(
                f"the store sent the unrequested Content-Encoding {encoding!r}"
            )
    except UnexpectedResponse:
        response.close()
        raise


def get_content_encoding(response: Any) -> str:
    """Return the compressions of the body. Other tokens, such as aws-chunked, are metadata."""
    tokens = re.findall(r"[\w-]+", response.headers.get("Content-Encoding", "").lower())
    names = (token.removeprefix("x-") for token in tokens)
    return ", ".join(name for name in names if name in _COMPRESSIONS) or "identity"


def _record_s3_range(params: dict[str, Any], context: dict[str, Any], **_: object) -> None:
    context["requested_range"] = params.get("Range", "")


def _check_s3_response(
    http_response: Any, parsed: dict[str, Any], model: Any, context: dict[str, Any], **_: object
) -> None:
    status, headers = http_response.status_code, http_response.headers
    try:
        if status < HTTPStatus.MULTIPLE_CHOICES:  # botocore raises for the others.
            check_response(model.http["method"], status, context["requested_range"], headers, True)
    except UnexpectedResponse:
        if "Body" in parsed:
            parsed["Body"].close()
        raise


def register_s3_checks(client: Any) -> None:
    """Validate the responses of a botocore client. A repeated call has no effect."""
    events = client.meta.events
    events.register("before-parameter-build.s3", _record_s3_range, unique_id="gradcode-range")
    events.register("after-call.s3", _check_s3_response, unique_id="gradcode-response")
