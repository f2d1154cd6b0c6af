"""The requests to an HTTP server or to S3 that fsspec's file systems have no method for."""

from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from http import HTTPStatus
from typing import Any

from gradcode.stores.responses import check_http_response

NO_CACHE_HEADERS = {"Cache-Control": "no-cache"}


def create_http_options() -> dict[str, Any]:
    """Return the options of an HTTP file system that validates responses and decodes no body.

    aiohttp accepts a truncated gzip stream, and some releases drop its later members.
    """
    from fsspec.config import conf

    options = conf.get("http", {}).get("client_kwargs", {}) | conf.get("https", {}).get(
        "client_kwargs", {}
    )
    options["headers"] = {**options.get("headers", {}), "Accept-Encoding": "identity"}
    options |= {"auto_decompress": False, "raise_for_status": check_http_response}
    return {"client_kwargs": options}


def merge_headers(filesystem: Any, headers: dict[str, str]) -> dict[str, str]:
    """Return headers and those that the user has configured for an HTTP file system."""
    return {**filesystem.kwargs.get("headers", {}), **headers}


@asynccontextmanager
async def open_http_response(
    filesystem: Any, method: str, url: str, headers: dict[str, str], **options: Any
) -> AsyncIterator[Any]:
    """Yield a successful response. Status 404 raises FileNotFoundError."""
    session = await filesystem.set_session()
    options = filesystem.kwargs | options | {"headers": merge_headers(filesystem, headers)}
    async with session.request(method, filesystem.encode_url(url), **options) as response:
        if response.status == HTTPStatus.NOT_FOUND:
            raise FileNotFoundError(url)
        response.raise_for_status()
        yield response


def send_http_request(
    filesystem: Any, method: str, url: str, headers: dict[str, str], data: Any = None
) -> tuple[bytes, str]:
    """Return the body and the ETag of the response."""
    from fsspec.asyn import sync

    async def read_response() -> tuple[bytes, str]:
        async with open_http_response(filesystem, method, url, headers, data=data) as response:
            return await response.read(), response.headers.get("ETag", "")

    result: tuple[bytes, str] = sync(filesystem.loop, read_response)
    return result


def read_s3_object(filesystem: Any, path: str) -> tuple[bytes, str]:
    """Return the body and the ETag of one response."""
    from fsspec.asyn import sync

    bucket, key, _ = filesystem.split_path(path)
    response = filesystem.call_s3("get_object", Bucket=bucket, Key=key)
    return sync(filesystem.loop, response["Body"].read), response.get("ETag", "")
