"""Separates the parameters of a URL that may select a file from those that authorize a request."""

import re
from urllib.parse import parse_qsl

from gradcode.common.hashing import compute_object_digest

# Those of S3, Google Cloud Storage, CloudFront, OSS, Swift and nginx, and common names of secrets.
_CREDENTIAL_NAME = re.compile(
    r"x-(amz|goog)-.*|awsaccesskeyid|googleaccessid|signature|expires|policy|key-pair-id"
    r"|x-oss-.*|temp_url_.*|md5|hmac|jwt|hdnts"
    r"|((access|auth|api|private)[-_]?)?token|api[-_]?key|.*(pass(word|wd|code|phrase)|pwd|secret)",
    re.IGNORECASE,
)
_AZURE_SIGNATURE_NAME = re.compile(r"sig|s[eiprstv]|s(ip|pr|rt|es|dd)|sk(oid|tid|[estv])")


def parse_selectors(url: str) -> dict[str, list[str]]:
    """Return, by name, the values of the parameters of url that are no credentials."""
    pairs = parse_qsl(url.partition("?")[2], keep_blank_values=True)
    has_azure_signature, selectors = "sig" in dict(pairs), dict[str, list[str]]()
    for name, value in sorted(pairs):
        is_azure_name = has_azure_signature and _AZURE_SIGNATURE_NAME.fullmatch(name)
        if not (is_azure_name or _CREDENTIAL_NAME.fullmatch(name)):
            selectors.setdefault(name, []).append(value)
    return selectors


def compute_selector_digest(url: str) -> str:
    """Return "" without selectors. The digest is short, because a selector may be a secret."""
    selectors = parse_selectors(url)
    return compute_object_digest(selectors)[:8] if selectors else ""


def have_conflicting_selectors(url: str, other_url: str) -> bool:
    """Return whether both URLs have one parameter with different values."""
    others = parse_selectors(other_url)
    return any(others.get(name, values) != values for name, values in parse_selectors(url).items())
