"""Calls to whichever coordinator leads."""

import http.client
import json
import ssl
import time
from collections.abc import Sequence
from contextlib import closing
from typing import Any
from urllib.parse import urlsplit

from . import errors

CONNECT_SECONDS = 5
ANSWER_SECONDS = 30
PAUSE_SECONDS = 0.2


class Coordinators:
    """Follows redirects and tries each coordinator in turn, so that a failover shows only as a pause.

    That is safe because every call may be repeated: a submission carries a request id. Each call has a connection of
    its own, so threads may share this object.
    """

    def __init__(self, urls: Sequence[str], trust: ssl.SSLContext, token: str, patience: float) -> None:
        if not urls or any(urlsplit(url).scheme != "https" for url in urls):
            raise ValueError(f"the coordinators must have https:// addresses, not {list(urls)}")
        self.addresses = [urlsplit(url).netloc for url in urls]
        self._leader = self.addresses[0]
        self._trust = trust
        self._token = token
        self._patience = patience

    def call(self, method: str, path: str, body: dict[str, Any] | None = None, held: float = 0) -> Any:
        """`held` is how long the coordinator may keep the request before it answers."""
        payload = None if body is None else json.dumps(body, allow_nan=False).encode()
        give_up_at = time.monotonic() + held + self._patience
        address, turn = self._leader, 0
        while True:
            try:
                status, location, content = self._exchange(address, method, path, payload, held)
            except ssl.SSLCertVerificationError as distrust:
                raise errors.Unavailable(
                    f"{address} is not trusted: {distrust.verify_message}", "Give connect() the consortium's ca.pem."
                ) from None
            except (OSError, http.client.HTTPException) as failure:
                obstacle, location = str(failure) or type(failure).__name__, ""
            else:
                if status not in (307, 502, 503, 504):
                    self._leader = address
                    return _answer(status, content, (body or {}).get("script", ""))
                obstacle = "it is not ready"
            if time.monotonic() > give_up_at:
                raise errors.Unavailable(f"no coordinator answers ({address}: {obstacle})", "Is the cluster up?")
            turn += 1
            address = urlsplit(location).netloc or self.addresses[turn % len(self.addresses)]
            # Followers name a lost leader until they have elected another.
            if turn > 1:
                time.sleep(PAUSE_SECONDS)

    def _exchange(
        self, address: str, method: str, path: str, payload: bytes | None, held: float
    ) -> tuple[int, str, bytes]:
        headers = {"Authorization": f"Bearer {self._token}", "Content-Type": "application/json"}
        with closing(http.client.HTTPSConnection(address, timeout=CONNECT_SECONDS, context=self._trust)) as link:
            link.connect()
            link.sock.settimeout(held + ANSWER_SECONDS)
            link.request(method, path, payload, headers)
            reply = link.getresponse()
            return reply.status, reply.getheader("Location", ""), reply.read()


def _answer(status: int, content: bytes, script: str) -> Any:
    try:
        body = json.loads(content)
    except ValueError:
        raise errors.Unavailable(f"the reply ({status}) is not a coordinator's", "Check the address.") from None
    if status >= 300:
        raise errors.from_reply(body["error"], script)
    return body
