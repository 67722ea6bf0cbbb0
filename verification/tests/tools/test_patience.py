"""How long the client waits, against a coordinator that is scripted and a clock that only it moves."""

import json
import ssl
from types import SimpleNamespace

import pytest
from larkspur import _coordinators, errors, job
from larkspur.client import Client


class Scripted(_coordinators.Coordinators):
    """Accepts a submission once `planned_at` has come. Before then it answers other requests only if it `leads`."""

    def __init__(self, planned_at, leads):
        super().__init__(["https://127.0.0.1:1"], ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), "token", patience=60)
        self.now, self.planned_at, self.leads, self.request_ids = 0.0, planned_at, leads, set()

    def sleep(self, seconds):
        self.now += seconds

    def _exchange(self, address, method, path, payload, wait):
        if method == "POST":
            self.request_ids.add(json.loads(payload)["request_id"])
            if self.now + wait >= self.planned_at:
                return 202, "", b'{"id": "the-job"}'
        elif self.leads:
            return 200, "", b'{"jobs": []}'
        self.sleep(wait)
        raise TimeoutError("timed out")


@pytest.fixture
def scripted(monkeypatch):
    def scripted(planned_at=float("inf"), leads=False):
        coordinators = Scripted(planned_at, leads)
        for module in (_coordinators, job):
            clock = SimpleNamespace(monotonic=lambda: coordinators.now, sleep=coordinators.sleep)
            monkeypatch.setattr(module, "time", clock)
        return coordinators

    return scripted


def test_a_submission_waits_while_the_leader_is_busy_planning(scripted):
    coordinators = scripted(planned_at=900, leads=True)
    assert Client(coordinators).submit("x = 1").id == "the-job"
    assert len(coordinators.request_ids) == 1


@pytest.mark.parametrize("leads, most_seconds", [(False, 120), (True, 4000)])
def test_a_submission_that_is_given_up_says_how_to_repeat_it(scripted, leads, most_seconds):
    coordinators = scripted(leads=leads)
    with pytest.raises(errors.Unavailable) as raised:
        Client(coordinators).run("x = 1")
    assert coordinators.request_ids == {raised.value.request_id} and raised.value.request_id in raised.value.hint
    assert coordinators.now < most_seconds


def test_a_timeout_holds_while_no_coordinator_answers(scripted):
    coordinators = scripted()
    with pytest.raises(TimeoutError):
        Client(coordinators).job("the-job").result(timeout=3, progress=False)
    assert coordinators.now <= 3 + _coordinators.CONNECT_SECONDS


def test_the_reason_for_a_503_is_shown(scripted):
    coordinators = scripted()
    reply = json.dumps({"error": {"code": "UNAVAILABLE", "message": "lender-15 has yet to connect"}}).encode()
    coordinators._exchange = lambda *request: (503, "", reply)
    with pytest.raises(errors.Unavailable, match="lender-15 has yet to connect"):
        Client(coordinators).datasets()


def with_first_failing(failure):
    """Three coordinators, of which the third leads."""

    def exchange(address, *request):
        if address == "one":
            raise failure
        return (200, "", b'{"jobs": []}') if address == "three" else (307, "https://three/v1/jobs", b"")

    urls = [f"https://{name}" for name in ("one", "two", "three")]
    coordinators = _coordinators.Coordinators(urls, ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), "token", patience=60)
    coordinators._exchange = exchange
    return coordinators


def test_calls_with_a_short_deadline_get_past_a_silent_leader():
    coordinators = with_first_failing(TimeoutError("timed out"))
    for _ in range(2):
        with pytest.raises(TimeoutError):
            coordinators.call("GET", "/v1/jobs", deadline=0)
    assert coordinators.call("GET", "/v1/jobs", deadline=0) == {"jobs": []}


def test_a_coordinator_whose_certificate_is_revoked_is_passed_over():
    revoked = ssl.SSLCertVerificationError()
    revoked.verify_message = "certificate revoked"
    assert Client(with_first_failing(revoked)).jobs() == []
