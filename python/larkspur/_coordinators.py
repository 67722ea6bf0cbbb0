"""Calls to whichever coordinator leads."""

import http.client
import itertools
import json
import math
import os
import ssl
import time
from collections.abc import Sequence
from contextlib import closing, suppress
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from . import errors

CONNECT_SECONDS = 5
ANSWER_SECONDS = 30
PAUSE_SECONDS = 0.2
WRONG_AUTHORITY = "Give connect() the consortium's ca.pem."
PLANNING_WAITS = (2, 4, *[8] * 14)
"""While a leader is busy planning, a script is sent again and awaited for so many times ANSWER_SECONDS: an hour in all."""


class Bearer:
    """The token that goes with each call."""

    def __init__(self, token: str) -> None:
        self.token = token

    def renew(self) -> bool:
        """Called when a coordinator has turned the token away. Returns whether there is now another."""
        return False


def urls_in(api: str | Sequence[str]) -> Sequence[str]:
    return api.split(",") if isinstance(api, str) else api


def trusting(ca: str | os.PathLike[str] | None) -> ssl.SSLContext:
    """The authority's certificates, except those on the revocation list that may lie beside its own."""
    trust = ssl.create_default_context(cafile=ca)
    if ca and (revoked := Path(ca).with_name("revoked.pem")).exists():
        trusted = trust.cert_store_stats()["x509"]
        trust.load_verify_locations(revoked)
        if trust.cert_store_stats()["x509"] != trusted:  # OpenSSL would take it for another authority.
            raise ssl.SSLError(f"{revoked} holds a certificate, where only a revocation list belongs")
        trust.verify_flags |= ssl.VERIFY_CRL_CHECK_LEAF
    return trust


class Coordinators:
    """Follows redirects and tries each coordinator in turn, so that a failover shows only as a pause.

    That is safe because every call may be repeated: a submission carries a request id. Each call has a connection of
    its own, so threads may share this object.
    """

    def __init__(self, urls: Sequence[str], trust: ssl.SSLContext, token: str | Bearer, patience: float) -> None:
        if not urls or any(urlsplit(url).scheme != "https" for url in urls):
            raise ValueError(f"the coordinators must have https:// addresses, not {list(urls)}")
        self.addresses = [urlsplit(url).netloc for url in urls]
        self._leader = self.addresses[0]
        self._in_turn = itertools.cycle(self.addresses)
        self._trust = trust
        self._bearer = Bearer(token) if isinstance(token, str) else token
        self._patience = patience

    def call(
        self, method: str, path: str, body: dict[str, Any] | None = None, held: float = 0, deadline: float = math.inf
    ) -> Any:
        """`held` is how long the coordinator may keep the request before it answers.

        If none has answered by the `deadline`, on the monotonic clock, it raises TimeoutError.
        """
        payload = None if body is None else json.dumps(body, allow_nan=False).encode()
        give_up_at = time.monotonic() + held + self._patience
        address, turn = self._leader, 0
        wait, planning_waits = held + ANSWER_SECONDS, list(PLANNING_WAITS if method == "POST" else ())
        untrusted: dict[str, str] = {}
        while True:
            try:
                left = max(0, deadline - time.monotonic()) + CONNECT_SECONDS
                status, location, content = self._exchange(address, method, path, payload, min(wait, left))
            except ssl.SSLCertVerificationError as distrust:
                untrusted[address] = obstacle = f"{address} is not trusted: {distrust.verify_message}"
                location = ""
                if untrusted.keys() >= set(self.addresses):
                    raise errors.Unavailable(obstacle, WRONG_AUTHORITY) from None
            except (OSError, http.client.HTTPException) as failure:
                if isinstance(failure, TimeoutError) and planning_waits and self._leads(address):
                    wait = planning_waits.pop(0) * ANSWER_SECONDS
                    give_up_at = time.monotonic() + wait + self._patience
                    continue
                obstacle, location = str(failure) or type(failure).__name__, ""
            else:
                if status not in (307, 502, 503, 504):
                    self._leader = address
                    return _answer(status, content, (body or {}).get("script", ""))
                obstacle = _obstacle(content)
            wait = held + ANSWER_SECONDS
            told = "; ".join(({address: f"{address}: {obstacle}"} | untrusted).values())
            # The next call goes on from here, or calls with a short deadline would never get past a silent leader.
            self._leader = address = urlsplit(location).netloc or self._other_than(address)
            if time.monotonic() > deadline:
                raise TimeoutError(f"no coordinator answered in time ({told})")
            if time.monotonic() > give_up_at:
                remedy = WRONG_AUTHORITY if untrusted else "Is the cluster up?"
                raise errors.Unavailable(f"no coordinator answers ({told})", remedy)
            turn += 1
            # Followers name a lost leader until they have elected another.
            if turn > 1:
                time.sleep(PAUSE_SECONDS)

    def _other_than(self, address: str) -> str:
        """Each listed coordinator in turn, wherever redirects have led in between."""
        following = next(self._in_turn)
        return next(self._in_turn) if following == address else following

    def _leads(self, address: str) -> bool:
        with suppress(OSError, http.client.HTTPException):
            return self._exchange(address, "GET", "/v1/jobs?limit=1", None, ANSWER_SECONDS / 3)[0] == 200
        return False

    def _exchange(
        self, address: str, method: str, path: str, payload: bytes | None, wait: float
    ) -> tuple[int, str, bytes]:
        reply = self._send(address, method, path, payload, wait)
        return self._send(address, method, path, payload, wait) if reply[0] == 401 and self._bearer.renew() else reply

    def _send(self, address: str, method: str, path: str, payload: bytes | None, wait: float) -> tuple[int, str, bytes]:
        headers = {"Authorization": f"Bearer {self._bearer.token}", "Content-Type": "application/json"}
        with closing(http.client.HTTPSConnection(address, timeout=CONNECT_SECONDS, context=self._trust)) as link:
            link.connect()
            link.sock.settimeout(wait)
            link.request(method, path, payload, headers)
            reply = link.getresponse()
            return reply.status, reply.getheader("Location", ""), reply.read()


def _obstacle(content: bytes) -> str:
    with suppress(ValueError, KeyError, TypeError):
        return str(json.loads(content)["error"]["message"])
    return "it is not ready"


def _answer(status: int, content: bytes, script: str) -> Any:
    try:
        body = json.loads(content)
    except ValueError:
        raise errors.Unavailable(f"the reply ({status}) is not a coordinator's", "Check the address.") from None
    if status >= 300:
        raise errors.from_reply(body["error"], script)
    return body
