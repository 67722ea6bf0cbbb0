"""A job has the rows of the sites that it names, and needs no other."""

import json
from contextlib import contextmanager
from pathlib import Path

import larkspur
import numpy as np
import pytest

from ...harness.cluster import eventually, running_cluster
from ...harness.command import larkspur as command
from ...harness.data import write_split
from .. import expect

SIZES = {"east": 400, "north": 500, "south": 300}
TWO = ["east", "north"]
X = np.random.default_rng(0).normal(1, 1, size=(1200, 4))
X[910:, 3] = -np.abs(X[910:, 3])
GRAM = 'X = read("loans"); write(t(X) %*% X, "gram"); write(colMeans(X), "means")'
DESCENT = """X = read("loans"); b = matrix(0, 4, 1)
for (i in 1:300) { b = b - 0.5 * t(X) %*% (1 / (1 + exp(-X %*% b)) - 0.3) / nrow(X) }
write(b, "b")"""


@pytest.fixture(scope="module")
def three(tmp_path_factory):
    folder = tmp_path_factory.mktemp("three")
    write_split(folder / "data", "loans", X, SIZES)
    write_split(folder / "data", "scores", X[:, :1] + 5, {"bureau": len(X)})
    with running_cluster(folder / "run", folder / "data", rtt_ms=10, coordinators=3) as cluster:
        yield cluster
        assert cluster.failed_audits() == {}


def assert_of_rows(outcome, rows):
    expect.matches(outcome, gram=rows.T @ rows, means=rows.mean(axis=0, keepdims=True))


def lines_of(cluster, site, outcome):
    return [line for line in cluster.boundary_log(site) if line["job"] == outcome.job["id"]]


@contextmanager
def policy_with(cluster, site, **terms):
    node = cluster.folder / "nodes" / site
    file = node / Path(json.loads((node / "config.json").read_text())["policy_file"])
    before = file.read_text()
    draft = file.with_suffix(".draft")
    draft.write_text(json.dumps(json.loads(before) | terms))
    draft.replace(file)
    try:
        yield
    finally:
        draft.write_text(before)
        draft.replace(file)


def test_each_choice_of_sites_gets_its_own_rows_and_is_logged(three):
    for sites, rows in [(None, X), (TWO, X[:900]), (["south", "bureau"], X[900:]), (None, X)]:
        outcome = three.run(GRAM, {}, sites=sites)
        assert_of_rows(outcome, rows)
        lenders = [site for site in SIZES if site in (sites or SIZES)]
        assert sorted(outcome.job["versions"]) == lenders and outcome.job.get("sites") == (sites and sorted(sites))
        for site in three.sites:
            logged = [line["sites"] for line in lines_of(three, site, outcome) if "sites" in line]
            assert logged == [lenders] if site in lenders else not lines_of(three, site, outcome)


@pytest.mark.parametrize(
    ("sites", "message"),
    [(["east", "nroth"], "no site named 'nroth'"), ([], "one or more"), ("east", "a list"), (["a b"], "'a b'")],
)
def test_a_bad_list_is_refused(three, sites, message):
    with three.analyst() as api:
        for reply in (api.submit(GRAM, {}, sites=sites), api.explain(GRAM, {}, sites=sites)):
            assert reply.status in (400, 422) and message in reply.body["error"]["message"]


def test_a_job_says_whom_it_leaves_out_and_so_does_its_repeat(three):
    first = larkspur.connect(three.folder).without("south").without("bureau").submit(GRAM)
    np.testing.assert_allclose(first.result()["gram"], X[:900].T @ X[:900], rtol=1e-9)
    with three.analyst() as api:
        for job in (api.job(first.id), api.wait(first.repeat().id)):
            assert (job.get("sites"), job["without"], sorted(job["versions"])) == (None, ["bureau", "south"], TWO)
        assert "no site named 'suoth'" in api.submit(GRAM, {}, without=["suoth"]).body["error"]["message"]
        assert "not both" in api.submit(GRAM, {}, sites=TWO, without=["south"]).body["error"]["message"]


def test_a_request_id_belongs_to_its_sites(three):
    with three.analyst() as api:
        first = api.submit(GRAM, {}, sites=TWO, request_id="once")
        assert api.submit(GRAM, {}, sites=TWO[::-1], request_id="once").body == first.body
        assert api.submit(GRAM, {}, request_id="once").status == 409


def test_a_refusal_names_the_lender_and_the_remedy(three):
    cohort = 'X = read("loans"); write(sum(X[, 4] > 0), "n")'
    refused = three.run(cohort, {})
    assert refused.code == "TOO_FEW_ROWS" and 'without("south")' in refused.error["hint"]
    assert three.run(cohort, {}, sites=TWO).outputs["n"].item() == (X[:900, 3] > 0).sum()


def test_a_join_with_a_partner_needs_it_and_every_lender(three):
    join = 'write(colMeans(cbind(read("loans"), read("scores"))), "means")'
    refused = three.run(join, {}, sites=[*TWO, "bureau"])
    assert refused.code == "KEY_MISMATCH" and "can leave out no lender" in refused.error["hint"]
    assert "only the sites that it has chosen" in three.run(join, {}, sites=list(SIZES)).error["hint"]
    expect.completes(three.run(join, {}, sites=three.sites))


def test_a_site_may_demand_more_lenders_and_a_partner_is_not_one(three):
    with policy_with(three, "east", least_lenders=3):
        refused = three.run(GRAM + '; write(sum(read("scores")), "s")', {}, sites=[*TWO, "bureau"])
        assert refused.code == "POLICY_DENIED" and "east refused" in refused.error["message"]
        assert [line["what"] for line in lines_of(three, "east", refused)] == ["FEW_LENDERS"]
        assert_of_rows(three.run(GRAM, {}), X)


def test_a_procedure_keeps_to_the_named_sites_and_does_not_run_on_one_alone(three):
    args = {"data": "loans", "columns": "c1"}
    with policy_with(three, "east", scripts=["library"]):
        counted = expect.completes(three.run("library:count", args, sites=TWO))
        assert [count.item() for count in counted.outputs.values()] == [900]
        assert "more lenders" in three.run("library:count", args, sites=["east"]).error["message"]


def test_the_command_names_sites_on_a_cluster_and_on_pooled_files(three, tmp_path):
    script = tmp_path / "rows.dml"
    script.write_text('print(nrow(read("loans")))')
    for place in (["--dir", three.folder], ["--pooled", three.folder.parent / "data"]):
        assert command("run", *place, "--sites", "east,south", script).stdout.strip() == "700"
        assert command("run", *place, "--without", "north", script).stdout.strip() == "700"


def test_with_a_lender_cut_off_jobs_without_it_complete_under_any_leader(three):
    leader = three.leader()
    three.command("cut", "south")
    others = larkspur.connect(three.folder).without("south")
    assert others.datasets()["loans"].rows == 900 and others.only("north").datasets()["loans"].rows == 500
    np.testing.assert_allclose(others.describe("loans")["mean"], X[:900].mean(axis=0), rtol=1e-9)
    model = larkspur.PCA(2, standardize=False, client=others).fit("loans")
    np.testing.assert_allclose(model.explained_variance_, np.linalg.eigvalsh(np.cov(X[:900].T))[:1:-1], rtol=1e-9)
    with pytest.raises(ValueError, match="no site named 'south'"):
        others.only("south")

    with three.analyst() as api:
        job = api.submit(DESCENT, {}, sites=TWO, force={"loops": "step"}).body["id"]
        eventually(lambda: api.job(job)["stats"]["round_trips"] > 0, 60, "the job to pin its versions")
        three.kill(leader)
        ended = api.wait(job)
        opened = [line for line in three.boundary_log("east") if line["job"] == job and "sites" in line]
        assert len({line["to"] for line in opened}) > 1 and all(line["sites"] == TWO for line in opened)
        b = np.zeros((4, 1))
        for _ in range(300):
            b -= 0.5 * X[:900].T @ (1 / (1 + np.exp(-X[:900] @ b)) - 0.3) / 900
        assert sorted(ended["versions"]) == TWO
        np.testing.assert_allclose(api.outputs(ended)["b"], b, rtol=1e-9)
