"""A client of the HTTP API that rides out redirects, elections and dead coordinators."""

import http.client
import json
import ssl
import time
import uuid
from dataclasses import dataclass, field
from urllib.parse import quote, urlsplit

import numpy as np

LONG_POLL_SECONDS = 30
RETRY_SECONDS = 0.1
ENDED = ("COMPLETED", "FAILED")


@dataclass(frozen=True)
class Reply:
    status: int
    body: dict


@dataclass
class Outcome:
    """How a script ended. One that was refused before it was accepted is FAILED too, and has no id."""

    job: dict
    seconds: float
    outputs: dict[str, np.ndarray] = field(default_factory=dict)

    @property
    def completed(self) -> bool:
        return self.job["state"] == "COMPLETED"

    @property
    def error(self) -> dict:
        return self.job.get("error") or {}

    @property
    def code(self) -> str | None:
        return self.error.get("code")

    @property
    def stats(self) -> dict:
        return self.job["stats"]


class Api:
    """One analyst's connection. It is kept open between requests, so use it from one thread at a time."""

    def __init__(self, addresses: list[str], trust: ssl.SSLContext, token: str | None, patience=180.0):
        self._addresses = [urlsplit(address).netloc for address in addresses]
        self._address = self._addresses[0]
        self._trust = trust
        self._headers = {"Content-Type": "application/json"} | ({"Authorization": f"Bearer {token}"} if token else {})
        self._patience = patience
        self._connection = None

    def request(self, method: str, path: str, body: dict | bytes | None = None) -> Reply:
        """The first reply that is neither 307 nor 503. It may send a request twice, so submissions carry an id."""
        payload = json.dumps(body).encode() if isinstance(body, dict) else body
        deadline = time.monotonic() + self._patience
        redirected = False
        while time.monotonic() < deadline:
            try:
                response, text = self._send(method, path, payload)
            except (OSError, http.client.HTTPException):
                response = None
            if response and response.status not in (307, 503):
                return Reply(response.status, json.loads(text) if text else {})
            self.close()
            if response and response.status == 307:
                self._address = urlsplit(response.getheader("Location")).netloc
                time.sleep(RETRY_SECONDS if redirected else 0)
                redirected = True
            else:
                self._addresses.append(self._addresses.pop(0))
                self._address = self._addresses[0]
                time.sleep(RETRY_SECONDS)
        raise TimeoutError(f"no coordinator answered {method} {path} in {self._patience:.0f} s")

    def submit(self, script: str, args: dict, **options) -> Reply:
        body = {"script": script, "args": args, "request_id": uuid.uuid4().hex, **options}
        return self.request("POST", "/v1/jobs", body)

    def explain(self, script: str, args: dict, **options) -> Reply:
        return self.request("POST", "/v1/explain", {"script": script, "args": args, **options})

    def job(self, job_id: str, wait=0) -> dict:
        reply = self.request("GET", f"/v1/jobs/{job_id}" + (f"?wait={wait}" if wait else ""))
        assert reply.status == 200, f"job {job_id} was accepted, and now gives {reply}"
        return reply.body

    def wait(self, job_id: str, timeout=600.0, poll=LONG_POLL_SECONDS) -> dict:
        """The job once it has ended, or as it stands after the timeout."""
        deadline = time.monotonic() + timeout
        while True:
            job = self.job(job_id, wait=max(1, min(poll, int(deadline - time.monotonic()))))
            if job["state"] in ENDED or time.monotonic() >= deadline:
                return job

    def outputs(self, job: dict) -> dict[str, np.ndarray]:
        matrices = {}
        for name in job.get("outputs") or []:
            reply = self.request("GET", f"/v1/jobs/{job['id']}/outputs/{quote(name, safe='')}")
            assert reply.status == 200, f"job {job['id']} lists the output {name}, which gives {reply}"
            matrices[name] = np.array(reply.body["values"], dtype=float).reshape(reply.body["rows"], reply.body["cols"])
        return matrices

    def run(self, script: str, args: dict, timeout=600.0, poll=LONG_POLL_SECONDS, **options) -> Outcome:
        """A job that outlasts the timeout is cancelled, and returned as it last stood."""
        started = time.monotonic()
        reply = self.submit(script, args, **options)
        if reply.status != 202:
            return Outcome({"state": "FAILED", **reply.body}, time.monotonic() - started)
        job = self.wait(reply.body["id"], timeout, poll)
        seconds = time.monotonic() - started
        if job["state"] not in ENDED:
            self.request("DELETE", f"/v1/jobs/{job['id']}")
        return Outcome(job, seconds, self.outputs(job))

    def close(self) -> None:
        if self._connection:
            self._connection.close()
            self._connection = None

    def __enter__(self) -> "Api":
        return self

    def __exit__(self, *_) -> None:
        self.close()

    def _send(self, method, path, payload):
        if not self._connection:
            self._connection = http.client.HTTPSConnection(
                self._address, context=self._trust, timeout=2 * LONG_POLL_SECONDS
            )
        self._connection.request(method, path, payload, self._headers)
        response = self._connection.getresponse()
        return response, response.read()
