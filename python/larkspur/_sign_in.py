"""Signing in at an OpenID provider. The sign-in is kept in a private file, which the `larkspur` command shares."""

import json
import os
import sys
import tempfile
import threading
import time
import urllib.request
from collections.abc import Sequence
from http.client import HTTPException
from pathlib import Path
from typing import Any
from urllib.error import HTTPError
from urllib.parse import urlencode, urlsplit

from . import errors
from ._coordinators import ANSWER_SECONDS, Bearer, Coordinators, trusting, urls_in

SCOPE = "openid email profile offline_access"
DEVICE_GRANT = "urn:ietf:params:oauth:grant-type:device_code"
POLL_SECONDS = 5

_renewing = threading.Lock()


def login(
    *,
    api: str | Sequence[str] | None = None,
    ca: str | os.PathLike[str] | None = None,
    issuer: str | None = None,
    client_id: str | None = None,
) -> None:
    """Prints an address and a code, and returns once you have signed in there. `connect` then needs no token.

    `api` and `ca` are as for `connect`. `issuer` names your provider, if the consortium has several.
    `client_id` names your member's client there, if several members share that provider.
    """
    urls = urls_in(api or os.environ.get("LARKSPUR_API") or [])
    coordinators = Coordinators(urls, trusting(ca or os.environ.get("LARKSPUR_CA")), "none", ANSWER_SECONDS)
    clients = coordinators.call("GET", "/sign-in")["providers"]
    if not clients:
        raise ValueError("this consortium has no OpenID provider; ask its operator for a token")
    issuer = _chosen("issuer", issuer, clients)
    client_id = _chosen("client_id", client_id, [each for each in clients if each["issuer"] == issuer])
    provider = _granted(_ask(f"{issuer.rstrip('/')}/.well-known/openid-configuration"))
    if "device_authorization_endpoint" not in provider:
        raise errors.Unauthorized(f"{issuer} does not offer the device flow", "Ask its administrator.")
    device = _granted(_ask(provider["device_authorization_endpoint"], client_id=client_id, scope=SCOPE))
    print(f"Open {device['verification_uri']} and enter the code {device['user_code']}", flush=True)
    saved = {"api": list(urls), "token_endpoint": provider["token_endpoint"], "client_id": client_id}
    _save(saved, _await_consent(saved, device))


class SignIn(Bearer):
    def __init__(self, token: str, urls: Sequence[str]) -> None:
        super().__init__(token)
        self._urls = urls

    @classmethod
    def saved_for(cls, urls: Sequence[str]) -> "SignIn | None":
        saved = _read(urls)
        return cls(saved["id_token"], urls) if saved else None

    def renew(self) -> bool:
        """One caller at a time, since a provider may end the sign-in if a refresh token is used twice."""
        with _renewing, open(f"{_file()}.lock", "w") as lock:
            if sys.platform != "win32":
                os.lockf(lock.fileno(), os.F_LOCK, 0)
            saved = _read(self._urls)
            if "refresh_token" not in saved:
                return False
            tokens = _ask_for_tokens(saved, grant_type="refresh_token", refresh_token=saved["refresh_token"])
            if "id_token" in tokens:
                _save(saved, tokens)
                self.token = tokens["id_token"]
            return "id_token" in tokens


def _chosen(key: str, given: str | None, clients: list[dict[str, str]]) -> str:
    """The given value, which may be left out if all clients have the same."""
    values = list(dict.fromkeys(each[key] for each in clients))
    if given is None and len(values) == 1:
        return values[0]
    if given is None or given not in values:
        raise ValueError(f"{key} must be one of {values}")
    return given


def _await_consent(saved: dict[str, Any], device: dict[str, Any]) -> dict[str, Any]:
    """A provider that does not answer is asked less often, until the code expires, as RFC 8628 says."""
    pause, expiry = device.get("interval", POLL_SECONDS), time.monotonic() + float(device["expires_in"])
    while True:
        time.sleep(pause)
        try:
            tokens = _ask_for_tokens(saved, grant_type=DEVICE_GRANT, device_code=device["device_code"])
        except (OSError, HTTPException) as silence:
            may_pass = not isinstance(silence, HTTPError) or silence.code == 429 or silence.code >= 500
            if not may_pass or time.monotonic() + pause + POLL_SECONDS > expiry:
                raise errors.Unauthorized(f"the provider did not answer: {silence}", "Call login() again.") from silence
            tokens = {"error": "slow_down"}
        if tokens.get("error") == "slow_down":
            pause += POLL_SECONDS
        elif tokens.get("error") != "authorization_pending":
            return _granted(tokens)


def _file() -> Path:
    return Path(os.environ.get("LARKSPUR_SIGN_IN") or Path.home() / ".larkspur" / "sign-in.json")


def _read(urls: Sequence[str]) -> dict[str, Any]:
    """Empty unless the file holds a sign-in for these coordinators."""
    saved = json.loads(_file().read_text()) if _file().exists() else {"api": []}
    return saved if {urlsplit(url).netloc for url in urls} <= {urlsplit(url).netloc for url in saved["api"]} else {}


def _save(saved: dict[str, Any], tokens: dict[str, Any]) -> None:
    _file().parent.mkdir(parents=True, exist_ok=True)
    with tempfile.NamedTemporaryFile("w", dir=_file().parent, delete=False) as draft:
        json.dump(saved | {name: tokens[name] for name in ("id_token", "refresh_token") if name in tokens}, draft)
    os.replace(draft.name, _file())


def _ask_for_tokens(saved: dict[str, Any], **grant: str) -> dict[str, Any]:
    return _ask(saved["token_endpoint"], client_id=saved["client_id"], **grant)


def _ask(url: str, **form: str) -> dict[str, Any]:
    request = urllib.request.Request(url, urlencode(form).encode() or None, {"Accept": "application/json"})
    try:
        with urllib.request.urlopen(request, timeout=ANSWER_SECONDS) as reply:
            return dict(json.load(reply))
    except HTTPError as refusal:
        if refusal.code not in (400, 401):
            raise
        return dict(json.load(refusal))


def _granted(reply: dict[str, Any]) -> dict[str, Any]:
    if "error" in reply:
        reason = reply.get("error_description", reply["error"])
        raise errors.Unauthorized(f"the provider refused the sign-in: {reason}", "Call login() again.")
    return reply
