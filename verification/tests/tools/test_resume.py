"""Library calls outlast a lender's absence, at sites that admit nothing else. The tests share one cluster, and run in order."""

import json
import pickle
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from urllib.request import HTTPSHandler

import larkspur
import numpy as np
import pandas as pd
import pytest
from larkspur import errors
from numpy.testing import assert_allclose
from sklearn.linear_model import LogisticRegression

from ...harness.cluster import _direct, eventually, running_cluster
from ...harness.command import larkspur as command
from ..privacy.approvals import _replace, node_folder

KEYS = {"north": 0, "south": 100_000}
COLUMNS = ["income", "debt"]
FIRST_TRIPS = 3


def book(seed: int) -> pd.DataFrame:
    random = np.random.default_rng(seed)
    rows = pd.DataFrame(random.normal(0, 1, (3000, 2)), columns=COLUMNS)
    return rows.assign(bad=(random.random(len(rows)) < 1 / (1 + np.exp(rows.income - rows.debt))).astype(int))


BOOKS = {site: book(key) for site, key in KEYS.items()}


def write(folder, site):
    folder.mkdir(parents=True)
    BOOKS[site].set_axis(BOOKS[site].index + KEYS[site]).to_csv(folder / "loans.csv", index_label="key")
    return folder


def set_policy(cluster, site, **changes):
    file = node_folder(cluster, site) / "policy.json"
    _replace(file, json.dumps(json.loads(file.read_text()) | changes))


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("resume")
    for site in KEYS:
        write(folder / "data" / site, site)
    with running_cluster(folder / "run", folder / "data", rtt_ms=300, policy=None) as running:
        set_policy(running, "north", kept_versions=0)
        yield running
        assert running.failed_audits() == {}


def pooled_coefficients():
    rows = pd.concat(BOOKS.values())
    return LogisticRegression(C=1e300, solver="newton-cholesky", tol=1e-14).fit(rows[COLUMNS], rows.bad).coef_


@contextmanager
def fit_without_south(cluster, client):
    """South dies in the fit's last job, and is back afterwards."""
    model = larkspur.LogisticRegression(penalty=None, client=client)
    before = {job.id for job in client.jobs()}

    def is_iterating():
        new = [job for job in client.jobs() if job.id not in before]
        return len(new) == 2 and new[0].status().stats["round_trips"] > FIRST_TRIPS

    with ThreadPoolExecutor() as background:
        fit = background.submit(model.fit, "loans", "bad", COLUMNS)
        eventually(is_iterating, 120, "the fit to iterate")
        cluster.kill("south")
        try:
            yield fit
        finally:
            cluster.command("start", "south")
        eventually(lambda: cluster.is_ready("south") and cluster.leader(), 120, "south to be back")


def released_to(cluster, job_id):
    return [line["fragment"] for line in cluster.boundary_log("north") if line["job"] == job_id and line["kind"] == "aggregate"]


def test_a_fit_goes_on_though_a_lender_publishes_and_the_leader_dies(cluster, tmp_path):
    client, exact = larkspur.connect(cluster.folder, wait_for_sites=1), pooled_coefficients()
    with fit_without_south(cluster, client) as fit:
        failure = fit.exception(120)
        assert isinstance(failure, errors.SiteUnreachable)
        BOOKS["north"] = pd.concat([BOOKS["north"], book(1)], ignore_index=True)
        cluster.command("publish", "north", write(tmp_path / "next", "north"))
        cluster.kill("coordinator-1")
        cluster.command("start", "coordinator-1")

    model = failure.resume(wait_for_sites=600)

    assert_allclose(model.coef_, exact, rtol=1e-9)
    before, after = released_to(cluster, failure.job_id), released_to(cluster, model.result_.job_id)
    assert before and after and set(before) - set(after)
    assert pickle.loads(pickle.dumps(failure)).job_id == failure.job_id
    eventually(lambda: cluster.metric("north", "larkspur_site_versions") == 1, 60, "the old version to go")
    assert model.validate("loans", "bad").auc > 0.7


def test_a_fit_waits_and_meanwhile_has_no_place(cluster):
    client = larkspur.connect(cluster.folder).wait_for_sites(3600)
    with fit_without_south(cluster, client) as fit:

        def has_let_go():
            (job,) = json.loads(command("operator", "jobs", "--json", "--dir", cluster.folder).stdout)["jobs"]
            with _direct(HTTPSHandler(context=cluster.trust)).open(cluster.description["api"][0].rstrip("/") + "/metrics") as page:
                return job["memory_bytes"] == 0 and b"larkspur_coordinator_jobs_running 0" in page.read()

        eventually(has_let_go, 60, "the job to give up its place and memory")

    assert_allclose(fit.result(120).coef_, pooled_coefficients(), rtol=1e-9)


def test_the_policy_of_the_moment_binds_a_job_that_the_command_resumes(cluster, tmp_path):
    client = larkspur.connect(cluster.folder, wait_for_sites=1)
    with fit_without_south(cluster, client) as fit:
        failed = fit.exception(120).job_id
    set_policy(cluster, "north", analysts=["somebody-else"])

    resumed = command("resume", failed, "--wait-for-sites", 60, "--json", "--dir", cluster.folder, "--out", tmp_path, check=False)

    job = json.loads(resumed.stdout)
    assert (job["resumes"], job["error"]["code"], job["wait_for_sites"]) == (failed, "POLICY_DENIED", 60)
    assert released_to(cluster, job["id"]) == []
    with pytest.raises(errors.NotResumable):
        client.job(job["id"]).resume()
