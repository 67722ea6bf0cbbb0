"""The HTTP API, as its clients rely on it."""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

from ...harness.api import Api
from ...harness.cluster import eventually
from .. import expect
from ..small_tables import POINTS, SPLIT

SUMS = "X = read($X)\nprint('columns: ' + ncol(X))\nwrite(colSums(X) * $factor, $B)"
ARGS = {"X": "points", "factor": 0.5, "B": "sums"}
LONG = """
X = read("points"); w = matrix(0.1, rows = 12, cols = 1)
for (i in 1:15000) { w = 0.1 + 0.01 * t(X) %*% sin(X %*% w + i) / nrow(X) }
write(w, "w")
"""


@pytest.fixture
def api(small):
    with small.analyst(1) as analyst:
        yield analyst


def test_a_completed_job_has_every_field(api):
    outcome = api.run(SUMS, ARGS)

    expect.matches(outcome, sums=POINTS.sum(axis=0, keepdims=True) / 2)
    assert outcome.job["attempt"] == 1
    assert outcome.job["printed"] == ["columns: 12"]
    assert sorted(outcome.job["versions"]) == sorted(SPLIT)
    assert outcome.stats["round_trips"] >= 1 and outcome.stats["bytes_from_sites"] > 0
    seconds = outcome.job["seconds"]
    assert set(seconds) == {"queued", "planning", "links", "scanning", "checking", "computing"}
    assert min(seconds.values()) >= 0 and seconds["links"] > 0
    assert not outcome.error


def test_one_search_follows_a_job_through_every_nodes_log(small, api):
    job_id = expect.completes(api.run(SUMS, ARGS)).job["id"]

    for node in ("coordinator-1", *SPLIT):
        lines = [line for line in Path(small.nodes[node]["output"]).read_text().splitlines() if job_id in line]
        assert lines and all(f"job {job_id}" in line for line in lines), lines


def test_outputs_are_row_major_exact_doubles(api):
    outcome = api.run('write(matrix("0.1 1e-300 3 4.000000000000001 5e300 -6", rows = 2, cols = 3), "m")', {})
    assert np.array_equal(expect.completes(outcome).outputs["m"], [[0.1, 1e-300, 3], [4.000000000000001, 5e300, -6]])


@pytest.mark.parametrize("token", [None, "not-a-token"])
@pytest.mark.parametrize("method, path", [("POST", "/v1/jobs"), ("POST", "/v1/explain"), ("GET", "/v1/jobs/x")])
def test_a_request_needs_a_token(small, token, method, path):
    with Api(small.description["api"], small.trust, token) as stranger:
        assert (
            stranger.request(method, path, {"script": SUMS, "args": ARGS} if method == "POST" else None).status == 401
        )


def test_another_analysts_job_does_not_exist(small, api):
    path = "/v1/jobs/" + expect.completes(api.run(SUMS, ARGS)).job["id"]
    with small.analyst(2) as other:
        replies = [
            other.request("GET", path),
            other.request("GET", path + "/outputs/sums"),
            other.request("DELETE", path),
        ]
    assert [reply.status for reply in replies] == [404, 404, 404]
    assert api.request("GET", path + "/outputs/no_such_output").status == 404
    assert api.request("GET", "/v1/jobs/no-such-job").status == 404


def test_a_request_id_gives_each_analyst_one_job(small):
    def submit(analyst):
        with small.analyst(analyst) as api:
            reply = api.submit(SUMS, ARGS, request_id="monthly-report")
        assert reply.status == 202
        return reply.body["id"]

    with ThreadPoolExecutor(8) as threads:
        ids = list(threads.map(submit, [3] * 7 + [4]))
    assert len(set(ids[:7])) == 1 and ids[7] != ids[0]


@pytest.fixture
def long_job(api):
    """Cancelled whatever its test does, since the tests that follow count the cluster's scans and bytes."""
    job_id = api.submit(LONG, {}, force={"loops": "step"}).body["id"]
    yield job_id
    api.request("DELETE", f"/v1/jobs/{job_id}")
    api.wait(job_id, 60)


def test_a_running_job_shows_live_stats_and_can_be_cancelled(api, long_job):
    def round_trips_while_running(**options):
        job = api.job(long_job, **options)
        assert job["state"] == "RUNNING"
        return job["stats"]["round_trips"]

    seen = eventually(lambda: api.job(long_job)["stats"]["round_trips"], 60, "a first round trip")
    started = time.monotonic()
    round_trips_while_running(wait=1)
    assert time.monotonic() - started >= 0.9
    # Nothing promises a round trip in any one second.
    eventually(lambda: round_trips_while_running(wait=1) > seen, 60, "a further round trip")

    assert api.request("DELETE", f"/v1/jobs/{long_job}").status in (200, 202, 204)
    ended = api.wait(long_job, 30)
    assert (ended["state"], ended["error"]["code"]) == ("FAILED", "CANCELLED")
    assert api.request("GET", f"/v1/jobs/{long_job}/outputs/w").status >= 400


def test_cancelling_a_completed_job_leaves_its_result(api):
    outcome = expect.completes(api.run(SUMS, ARGS))
    api.request("DELETE", f"/v1/jobs/{outcome.job['id']}")
    job = api.job(outcome.job["id"])
    assert job["state"] == "COMPLETED" and np.array_equal(api.outputs(job)["sums"], outcome.outputs["sums"])


def test_explain_gives_a_plan_and_reads_no_row(small, api):
    def scanned():
        return [small.metric(site, "larkspur_site_scanned_bytes_total") for site in SPLIT]

    before = scanned()
    reply = api.explain(LONG.replace("15000", "70"), {}, force={"loops": "step"})

    assert reply.status == 200
    assert {"central", "push-down", "combine"} <= {operator["place"] for operator in reply.body["operators"]}
    assert 70 <= reply.body["estimate"]["round_trips"] <= 73
    assert scanned() == before


@pytest.mark.parametrize(
    "body",
    [
        b"",
        b"{",
        b"[]",
        {"args": {}},
        {"script": 7},
        {"script": "x = 1", "args": []},
        {"script": "x = 1", "tolerance": -1},
    ],
    ids=str,
)
def test_a_malformed_submission_gets_an_error_object(api, body):
    reply = api.request("POST", "/v1/jobs", body)
    assert 400 <= reply.status < 500
    assert reply.body["error"]["code"] != "INTERNAL" and reply.body["error"]["message"]


def test_a_looser_tolerance_admits_what_nine_digits_refuse(api):
    script = 'P = read("points")\nX = P[, 1:3] + 1e4\nwrite(colMeans(X ^ 2) - colMeans(X) ^ 2, "v")'
    strict, loose = api.run(script, {}), api.run(script, {}, tolerance=1e-3)

    expect.fails(strict, "NUMERICALLY_UNSTABLE")
    assert strict.error["hint"]
    assert expect.completes(loose).outputs["v"][0] == pytest.approx(POINTS[:, :3].var(axis=0), rel=1e-3)
