"""Jobs that wait for a site, or are resumed, and lose more than the outage."""

import numpy as np
import pandas as pd

from ...harness.cluster import eventually
from .books import ANY_SCRIPT, JOINED, bureau_of, loans
from .marks import known_issue

BOOKS = {"north": loans(0, 3000), "south": loans(100_000, 3000)}


def wide(first, rows):
    columns = np.random.default_rng(first).normal(size=(rows, 72)).round(3)
    return pd.DataFrame(columns).add_prefix("x").assign(key=first + np.arange(rows), bad=1 * (columns[:, 0] > 0.5))


def await_trips(api, job, trips):
    eventually(lambda: (api.job(job).get("stats") or {}).get("round_trips", 0) >= trips, 90, f"{trips} round trips")


def restart(cluster, site):
    cluster.command("start", site)
    eventually(lambda: cluster.is_ready(site), 60, f"{site} to be back")


@known_issue("HA8: a site's restart makes a waiting loop on standardized columns start over", symptom="round trips for")
def test_a_restart_repeats_at_most_one_iteration_of_a_wide_loop(consortium):
    script = """
    L = read("loans"); X = L[, 1:72]; X = (X - colMeans(X)) / colSds(X); w = matrix(0, rows=72, cols=1)
    for (i in 1:$turns) { w = w - 0.01 * t(X) %*% (tanh(X %*% w) - L[, "bad"]) / nrow(X) }
    write(w, "w")"""
    sites = consortium(ANY_SCRIPT, {"north": wide(0, 5000), "south": wide(100_000, 5000)}, rtt_ms=80)
    cluster = sites.cluster
    assert cluster.run('X = read("loans")[, 1:72]; write(t(X) %*% X, "gram")', {}, force={"gram": "centre"}).completed
    sites.publish("north", wide(10_000, 1000), "--append")
    assert cluster.run(script, {"turns": 1}, force={"gram": "centre"}).completed

    with cluster.analyst() as api:
        job = api.submit(script, {"turns": 150}, wait_for_sites=600, force={"gram": "centre"}).body["id"]
        await_trips(api, job, 60)
        cluster.kill("north")
        api.wait(job, timeout=20)
        restart(cluster, "north")
        ended = api.wait(job)

    assert ended["state"] == "COMPLETED"
    assert ended["stats"]["round_trips"] < 165, f"{ended['stats']['round_trips']} round trips for 150 iterations"


@known_issue("HA9: a repeat that may wait long lets go of a version that it has opened", symptom="VERSION_UNAVAILABLE")
def test_a_waiting_repeat_keeps_its_versions(consortium):
    sites = consortium(ANY_SCRIPT, BOOKS)
    cluster = sites.cluster
    first = cluster.run('write(mean(read("loans")[, "amount"]), "mean")', {}, wait_for_sites=3600)
    for month in (1, 2):
        sites.publish("south", loans(100_000 + 10_000 * month, 1000), "--append")

    with cluster.analyst() as api:
        cluster.kill("north")
        job = api.request("POST", f"/v1/jobs/{first.job['id']}/repeat", {}).body["id"]
        api.wait(job, timeout=25)
        sites.publish("south", loans(130_000, 1000), "--append")
        api.wait(job, timeout=20)
        restart(cluster, "north")
        ended = api.wait(job)

    assert ended["state"] == "COMPLETED", ended["error"]["code"]


@known_issue("HA10: a job that failed before it began, and was cancelled, can be resumed", symptom="still resumable")
def test_a_cancelled_job_is_not_resumable(consortium):
    cluster = consortium(ANY_SCRIPT, BOOKS).cluster
    cluster.kill("north")

    with cluster.analyst() as api:
        job = api.submit('write(mean(read("loans")[, "amount"]), "mean")', {}, wait_for_sites=3).body["id"]
        assert api.wait(job)["error"]["code"] == "SITE_UNREACHABLE"

        assert not api.request("DELETE", f"/v1/jobs/{job}").body["resumable"], "the cancelled job is still resumable"


@known_issue("HA11: a joined job waits two minutes for a site, whatever it was told", symptom="still open")
def test_a_joined_job_keeps_to_a_short_wait(consortium):
    script = 'L = read("loans"); [B, left, passes] = fitLogit(cbind(L[, "rate"], read("bureau")[, "score"]), L[, "bad"], 1); write(B, "B")'
    cluster = consortium(ANY_SCRIPT | JOINED, BOOKS | {"credit": bureau_of(*BOOKS.values())}, rtt_ms=80).cluster

    with cluster.analyst() as api:
        job = api.submit(script, {}, wait_for_sites=5).body["id"]
        eventually(lambda: "joined sum" in (api.job(job).get("waiting_for") or ""), 90, "a joined sum")
        cluster.kill("north")
        ended = api.wait(job, timeout=40)

    assert ended["state"] == "FAILED", "the job is still open, 40 s after the site has gone"
