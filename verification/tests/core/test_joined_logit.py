"""Logits on the lenders' and a partner's columns together, with two dealers."""

import json
import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext

import larkspur
import numpy as np
import pytest
from numpy.testing import assert_allclose

from ...harness.cluster import ANY_SCRIPT, eventually, running_cluster
from ...harness.command import larkspur as command
from ...harness.data import key_of, write_csv, write_split
from .. import expect, references
from ..privacy.approvals import admitting_only, approve_all
from ..privacy.tap import node_folder

LENDERS = {"north": 9000, "south": 5000}
ROWS = sum(LENDERS.values())
RANDOM = np.random.default_rng(3)
X = np.column_stack([RANDOM.normal(size=(ROWS, 2)), RANDOM.random(ROWS) < 0.3])
Z = np.column_stack([0.6 * X[:, 0] + RANDOM.normal(size=ROWS), RANDOM.random(ROWS) < 0.1])
W = references.with_ones(np.hstack([X, Z]))
Y = (RANDOM.random((ROWS, 1)) < references.sigmoid(W @ [[0.5], [-0.4], [0.3], [0.7], [0.8], [-2]])).astype(float)
SIZE, SIZES = "abs(c2) + 0.2", abs(X[:, 1:2]) + 0.2

READ = 'y = read("defaults"); A = cbind(read("loans"), read("bureau")); n = nrow(A)\n'
DESCENT = """
A = cbind(A, matrix(1, rows = n, cols = 1))
b = matrix(0, rows = ncol(A), cols = 1)
for (i in 1:$turns) { b = b - 2 * t(A) %*% (1 / (1 + exp(-A %*% b)) - y) / n }
write(b, "beta")
"""
FIT = '[b, left, gradients] = fitLogit(A, y); write(b, "beta")'


@pytest.fixture(scope="module")
def joined(tmp_path_factory):
    folder = tmp_path_factory.mktemp("logit")
    write_split(folder / "data", "loans", X, LENDERS)
    write_split(folder / "data", "defaults", Y, LENDERS)
    write_csv(folder / "data" / "credit" / "bureau.csv", key_of(np.arange(ROWS)), Z)
    policy = folder / "policy.json"
    policy.write_text(json.dumps(json.loads(ANY_SCRIPT.read_text()) | {"weights": {"loans": [SIZE]}}))
    with running_cluster(folder / "run", folder / "data", rtt_ms=1, policy=policy, allow_masked_joins=True, dealers=2) as cluster:
        yield cluster
        assert cluster.failed_audits() == {}


def masked(cluster, job=None) -> list[dict]:
    lines = [line for node in cluster.sites + cluster.dealers for line in cluster.boundary_log(node)]
    return [line for line in lines if line["kind"] == "masked" and job in (None, line["job"])]


def shares_outranked(p, y, of):
    """For each row of one class, of the other class's rows. A tie counts half."""
    others = np.sort(p[y != of])
    return sum(np.searchsorted(others, p[y == of], side) for side in ("left", "right")) / (2 * len(others))


def hessian(beta, weights, ridge):
    p = references.sigmoid(W @ beta)
    return W.T @ (W * weights * p * (1 - p)) + np.diag([ridge] * 5 + [0])


def standard_errors(beta, weights, ridge):
    return np.sqrt(np.diag(np.linalg.inv(hessian(beta, weights, ridge))))


def explain(cluster, script, args):
    with cluster.analyst() as api:
        return api.explain(script, args)


@contextmanager
def naming_dealers(cluster, site, dealers):
    def runs():
        return explain(cluster, READ + FIT, {}).status == 200

    file = node_folder(cluster, site) / "policy.json"
    policy = file.read_text()
    file.write_text(json.dumps(json.loads(policy) | {"dealers": dealers}))
    try:
        eventually(lambda: not runs(), 30, "the site to announce its policy")
        yield
    finally:
        file.write_text(policy)
        eventually(runs, 30, "the site to announce its policy")


def test_a_descent_equals_the_pooled_one_at_about_the_price_that_was_explained(joined):
    price = explain(joined, READ + DESCENT, {"turns": 25}).body["estimate"]["masked_bytes"]

    outcome = joined.run(READ + DESCENT, {"turns": 25})

    expect.matches(outcome, beta=references.descend(W, Y, 25, 2, 0)[0])
    lines = masked(joined, outcome.job["id"])
    # The price has 25 passes for each of two runs, which may share their first.
    assert 0.97 * price <= sum(line["bytes"] for line in lines) <= 2.2 * price
    assert {line["to"] for line in lines} == {*LENDERS, "credit", "dealer-1", "dealer-2"}
    passes = len({(line["step"], line["try"]) for line in lines})
    assert outcome.stats["bytes_from_sites"] < 1000 * passes


def test_without_a_common_dealer_no_row_is_read(joined):
    sent = len(masked(joined))

    with naming_dealers(joined, "south", []):
        outcome = joined.run(READ + FIT, {})

    expect.fails(outcome, "CROSS_SITE_ROWS", line=2)
    assert "if south opted in" in outcome.error["message"] and "MB" in outcome.error["message"]
    assert "'dealers'" in outcome.error["hint"] and len(masked(joined)) == sent


@pytest.mark.parametrize("node", ["north", "credit", "dealer-1", "coordinator-1"])
def test_a_fit_survives_a_restart_of_any_party(joined, node):
    sent = len(masked(joined))
    with ThreadPoolExecutor(1) as analyst:
        running = analyst.submit(joined.run, READ + FIT, {})
        eventually(lambda: len(masked(joined)) > sent + 60, 120, "some passes")
        assert not running.done()
        joined.kill(node)
        eventually(lambda: joined.command("start", node, check=False).returncode == 0, 60, f"{node} to start")
        outcome = running.result()

    expect.matches(outcome, beta=references.newton(W, Y, 0)[0])
    lines = masked(joined, outcome.job["id"])
    assert len({line["sha256"] for line in lines}) == len(lines), "the same masks were sent twice"
    passes = {(line["step"], line["try"]) for line in lines if line["to"] == "north" and line["what"] == "scores"}
    assert len(passes) <= 30, "the fit began again"
    eventually(lambda: joined.is_ready(node), 60, f"{node} to serve")


def test_the_library_fits_both_sides_columns_in_one_search(joined):
    columns = ["c1", "c2", "c3", "bureau.c1", "bureau.c2"]
    client = larkspur.connect(joined.folder)

    with admitting_only(joined, ["library"]):
        expect.fails(joined.run(READ + FIT, {}), "POLICY_DENIED")
        before = len([line for line in joined.boundary_log("north") if line["what"] == "floor"])
        model = larkspur.LogisticRegression(penalty=None, client=client).fit("loans", "defaults", columns)

    assert_allclose(np.append(model.coef_, model.intercept_), references.newton(W, Y, 0)[0].ravel(), rtol=1e-9)
    assert len([line for line in joined.boundary_log("north") if line["what"] == "floor"]) - before == model.n_iter_
    assert_allclose(np.append(model.coef_stderr_, model.intercept_stderr_), standard_errors(references.newton(W, Y, 0)[0], 1, 0), rtol=1e-9)


@pytest.mark.parametrize(
    ("class_weight", "sample_weight", "weights"),
    [("balanced", None, np.where(Y, 1 / Y.mean(), 1 / (1 - Y.mean())) / 2), ({0: 0.7, 1: 2}, SIZE, SIZES * np.where(Y, 2, 0.7))],
    ids=["balanced", "both"],
)
def test_the_library_weighs_the_rows_in_one_search(joined, class_weight, sample_weight, weights):
    model = larkspur.LogisticRegression(C=0.3, class_weight=class_weight, client=larkspur.connect(joined.folder))

    with admitting_only(joined, ["library"]):
        before = len([line for line in joined.boundary_log("north") if line["what"] == "floor"])
        model.fit("loans", "defaults", ["c1", "c2", "c3", "bureau.c1", "bureau.c2"], sample_weight=sample_weight)

    beta, ridge = np.zeros((6, 1)), np.array([[1 / 0.3]] * 5 + [[0]])
    for _ in range(12):
        gradient = W.T @ (weights * (references.sigmoid(W @ beta) - Y)) + ridge * beta
        beta -= np.linalg.solve(hessian(beta, weights, 1 / 0.3), gradient)
    assert_allclose(np.append(model.coef_, model.intercept_), beta.ravel(), rtol=1e-9)
    assert_allclose(np.append(model.coef_stderr_, model.intercept_stderr_), standard_errors(beta, weights, 1 / 0.3), rtol=1e-9)
    assert len([line for line in joined.boundary_log("north") if line["what"] == "floor"]) - before == model.n_iter_


@pytest.mark.parametrize("blur", [0, 11])
def test_a_joined_model_is_validated_as_its_pooled_scores_would_be(joined, blur):
    model = larkspur.LogisticRegression(penalty=None, client=larkspur.connect(joined.folder))
    with admitting_only(joined, ["library"]) if blur else nullcontext():
        found = model.fit("loans", "defaults", ["c1", "c2", "c3", "bureau.c1", "bureau.c2"]).validate("loans", "defaults")

    p, y = references.sigmoid(W @ references.newton(W, Y, 0)[0]).ravel(), Y.ravel()
    ranks = [shares_outranked(p, y, of) for of in (0, 1)]
    auc, ks = ranks[1].mean(), abs(np.cumsum((y / y.sum() - (1 - y) / (1 - y).sum())[np.argsort(p)])).max()
    assert (found.rows, found.events) == (ROWS, y.sum())
    assert found.auc == pytest.approx(auc, abs=1e-4 + blur / 10 / y.sum()) and found.ks == pytest.approx(ks, abs=0.01)
    assert found.auc_bounds[0] <= auc <= found.auc_bounds[1] and found.ks_bounds[0] <= ks <= found.ks_bounds[1]
    assert found.auc_std_error == pytest.approx(np.sqrt(sum(r.var() / len(r) for r in ranks)), rel=0.03)
    _, upper, counts, events, predicted, *_ = np.asarray(found.calibration).T
    bands = np.digitize(p, upper[:-1], right=True)
    assert len(counts) >= 9 and counts.sum() == ROWS
    assert_allclose(counts, np.bincount(bands), atol=30 + blur)
    assert_allclose(events, np.bincount(bands, y), atol=15 + blur)
    assert_allclose(predicted, np.bincount(bands, p) / np.bincount(bands), rtol=0.02)


def test_no_band_of_a_joined_score_cuts_through_its_ties(joined):
    model = larkspur.LogisticRegression(penalty=None, client=larkspur.connect(joined.folder))
    found = model.fit("loans", "defaults", ["c3", "bureau.c2"]).validate("loans", "defaults")

    flags = W[:, [2, 4, 5]]
    p = references.sigmoid(flags @ references.newton(flags, Y, 0)[0]).ravel()
    assert found.auc == pytest.approx(shares_outranked(p, Y.ravel(), 1).mean(), abs=1e-3)
    _, upper, counts, *_ = np.asarray(found.calibration).T
    assert len(counts) > 1
    assert_allclose(counts, np.bincount(np.digitize(p, upper[:-1], right=True)), atol=0.006 * ROWS)


@pytest.mark.parametrize("parts", ["A[, 1] / 2, A[, 4] - 1", "A[, 4] - 1, A[, 1] / 2"])
def test_the_waves_of_a_joined_score_are_the_pooled_ones(joined, parts):
    outcome = joined.run(READ + f'write(joinedWaves({parts}, y, 16), "waves")', {})

    positions = references.sigmoid(X[:, :1] / 2 + Z[:, :1] - 1) * 7 / 8
    angles = 2 * np.pi * positions * np.arange(1, 17)
    expect.matches(outcome, waves=np.hstack([1 - Y, Y]).T @ np.hstack([np.cos(angles), np.sin(angles), positions]))


def test_the_coordinators_anchor_a_dealers_log_and_keep_the_anchor_if_it_is_rolled_back(joined, tmp_path):
    def anchors():
        expect.completes(joined.run(READ + DESCENT, {"turns": 1}))
        with joined.analyst() as api:
            return api.request("GET", "/v1/anchors").body

    def restart_with(folder):
        joined.kill("dealer-2")
        eventually(lambda: not joined.is_ready("dealer-2"), 30, "the dealer to stop")
        shutil.rmtree(home)
        shutil.copytree(folder, home)
        eventually(lambda: joined.command("start", "dealer-2", check=False).returncode == 0, 60, "the dealer to start")

    def audit():
        return command("audit", joined.nodes["dealer-2"]["boundary_log"], "--anchor", tmp_path / "anchors.json", check=False)

    home = node_folder(joined, "dealer-2")
    shutil.copytree(home, tmp_path / "earlier")
    known = anchors()
    (tmp_path / "anchors.json").write_text(json.dumps(known))
    assert all(line["seq"] <= known["dealer-2"]["seq"] for line in joined.boundary_log("dealer-2") if line["kind"] == "masked")
    assert audit().returncode == 0

    restart_with(tmp_path / "earlier")

    while joined.boundary_log("dealer-2")[-1]["seq"] <= known["dealer-2"]["seq"]:
        assert anchors()["dealer-2"] == known["dealer-2"]
    assert anchors()["dealer-2"] == known["dealer-2"] and audit().returncode != 0


def test_an_approved_script_runs_and_no_other(joined, tmp_path):
    jobs = [(READ + DESCENT, {"turns": 3}), (READ + FIT, {})]
    approvals = approve_all(joined, jobs, tmp_path, "--trust-members")

    with admitting_only(joined, approvals):
        descent, fit = (joined.run(*job) for job in jobs)
        other = joined.run(READ + DESCENT, {"turns": 2})

    expect.matches(descent, beta=references.descend(W, Y, 3, 2, 0)[0])
    expect.matches(fit, beta=references.newton(W, Y, 0)[0])
    expect.fails(other, "POLICY_DENIED")
