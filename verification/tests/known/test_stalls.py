"""Jobs that wait or fail although they need not. Those that wait out real minutes are run by hand."""

import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from ...harness.api import ENDED
from ...harness.data import key_of, write_csv, write_split
from .. import expect
from .conftest import small_cluster
from .marks import known_issue
from .relay import relays_from

VALUES = np.random.default_rng(1).normal(size=(1200, 30))
GRAM = 'X = read("loans") ^ $power; write(t(X) %*% X, "gram")'
PROMISED_SECONDS = 135


@pytest.fixture(autouse=True)
def loans(tmp_path):
    write_split(tmp_path / "data", "loans", VALUES, {"north": 600, "south": 600})


def after(seconds, cluster, script, args):
    """The job when it has ended, or else after that time."""
    with cluster.analyst() as api:
        path, deadline = "/v1/jobs/" + api.submit(script, args).body["id"], time.monotonic() + seconds
        while (job := api.request("GET", f"{path}?wait=1").body)["state"] not in ENDED and time.monotonic() < deadline:
            pass
    return job


@known_issue("T3: a dataset's name that is computed needs every site", symptom="it waits for bureau")
def test_a_job_does_not_wait_for_a_partner_that_it_never_reads(start, tmp_path):
    write_csv(tmp_path / "data" / "bureau" / "scores.csv", key_of(np.arange(1200)), VALUES[:, :1])
    cluster = start()
    cluster.kill("bureau")

    job = after(30, cluster, 'write(sum(read("loan" + $ending)), "total")', {"ending": "s"})

    assert job["state"] == "COMPLETED", f"it waits for {job.get('waiting_for')}"


@known_issue("T1: a leader that hears no site keeps the lead", symptom="SITE_UNREACHABLE", run=False)
def test_a_leader_that_has_lost_the_sites_hands_over(tmp_path):
    with small_cluster(tmp_path, coordinators=3) as cluster:
        relays = [relays_from(cluster, site) for site in cluster.sites]
        expect.completes(cluster.run(GRAM, {"power": 1}))
        leader = cluster.leader()
        for of_a_site in relays:
            of_a_site[leader].largest = 0

        job = after(PROMISED_SECONDS + 20, cluster, GRAM, {"power": 2})

    assert job["state"] == "COMPLETED", job.get("error", {}).get("code")


@known_issue("T2: a link that drops large packets hangs jobs", symptom="the job still runs", run=False)
def test_a_job_ends_on_time_behind_a_link_that_drops_large_packets(tmp_path):
    with small_cluster(tmp_path) as cluster:
        (relay,) = relays_from(cluster, "south").values()
        expect.completes(cluster.run(GRAM, {"power": 1}))
        relay.largest = 1400

        job = after(180, cluster, GRAM, {"power": 2})

    assert job["state"] in ENDED, "the job still runs"


@known_issue("T13: thousands of jobs that wait for a lost site fail late", symptom="jobs are still open", run=False)
def test_thousands_of_waiting_jobs_fail_on_time(tmp_path):
    with small_cluster(tmp_path, heap="8g", coordinators=3) as cluster:
        cluster.kill("south")
        killed = time.monotonic()

        def submit(analyst):
            with cluster.analyst(analyst) as api:
                for scale in range(45):
                    if time.monotonic() - killed < 90:
                        api.submit('write(colMeans(read("loans") * $scale), "means")', {"scale": scale})

        with ThreadPoolExecutor(64) as analysts:
            list(analysts.map(submit, range(1, 201)))
        time.sleep(killed + PROMISED_SECONDS - time.monotonic())
        with cluster.analyst() as operator:
            unfinished = operator.request("GET", "/v1/operator/jobs").body["jobs"]

    assert not unfinished, "jobs are still open"
