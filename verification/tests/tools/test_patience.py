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
