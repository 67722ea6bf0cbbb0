"""The models, on 17 sites, against NumPy."""

import numpy as np
import pytest

from ...harness.command import ROOT, example
from .. import expect, references
from ..example_answers import EXAMPLES, LOGISTIC, PCA, RIDGE, dense

# Dense columns, codes, and one-hot blocks whose rare categories share too few rows at the smallest lender.
WITH_RARE_CATEGORIES = {"first": 301, "last": 400}


def test_every_example_has_a_reference():
    assert sorted(EXAMPLES) == sorted(file.stem for file in (ROOT / "examples").glob("*.dml"))


@pytest.mark.parametrize("name", EXAMPLES)
def test_example_matches_numpy(consortium, book, name):
    args, answer = EXAMPLES[name]
    expect.matches(consortium.run(example(name), args), **answer(book))


@pytest.mark.parametrize("name, more", [("logistic-descent", {}), ("logistic-momentum", {"L": "losses"})])
def test_a_stepped_descent_takes_one_round_trip_an_iteration(consortium, name, more):
    def round_trips(iterations):
        outcome = consortium.run(example(name), LOGISTIC | more | {"iterations": iterations}, force={"loops": "step"})
        return expect.completes(outcome).stats["round_trips"]

    short, long = round_trips(10), round_trips(50)
    assert long - short <= 40
    assert short <= 10 + 3


@pytest.mark.parametrize("name, args", [("ridge-cg", RIDGE), ("pca", PCA)])
def test_plain_cg_and_pca_take_at_most_six_round_trips(consortium, name, args):
    outcome = expect.completes(consortium.run(example(name), args | {"first": 11, "last": 345}))
    assert outcome.stats["round_trips"] <= 6


def test_with_rare_categories_cg_completes_from_a_product_kept_at_the_sites(consortium, book):
    def scanned():
        return consortium.metric("lender-01", "larkspur_site_scanned_bytes_total")

    before = scanned()
    outcome = consortium.run(example("ridge-cg"), RIDGE | WITH_RARE_CATEGORIES | {"reg": len(book["loans"])})

    expect.matches(outcome, beta=references.ridge(book["loans"][:, 300:], book["margins"], len(book["loans"])))
    one_pass = book["loans"][book["lender"][:, 0] == 1].nbytes
    assert outcome.stats["round_trips"] > 10, "the loop ran at the centre, so the rare cells left the site"
    assert scanned() - before <= 5 * one_pass


def test_with_rare_categories_descent_on_the_residual_makes_no_pass_in_each_iteration(consortium, book):
    script = """
        X = read("loans"); X = X[, 341:400]; X = X / sqrt(colMeans(X ^ 2)); y = read("margins"); w = matrix(0, 60, 1)
        for (i in 1:30) { r = X %*% w - y; loss = mean(r ^ 2); w = w - 0.02 * t(X) %*% r / nrow(X); print(loss) }
        write(w, "w"); write(loss, "loss")"""
    before = consortium.metric("lender-01", "larkspur_site_scanned_bytes_total")
    outcome = consortium.run(script, {})
    scanned = consortium.metric("lender-01", "larkspur_site_scanned_bytes_total") - before

    x, w = book["loans"][:, 340:] / np.sqrt(np.mean(book["loans"][:, 340:] ** 2, axis=0)), np.zeros((60, 1))
    for _ in range(30):
        r = x @ w - book["margins"]
        w = w - 0.02 * x.T @ r / len(x)
    expect.matches(outcome, w=w, loss=np.mean(r**2))
    steps = {line["step"] for line in consortium.boundary_log("lender-01") if line.get("job") == outcome.job["id"]}
    assert 30 < len(steps) <= 30 + 7, "one an iteration, four before the loop, and three for the runs that start late"
    # What earlier jobs left decides this: a site may since have built one of their tables anew, with other last bits.
    assert outcome.stats["round_trips"] - len(steps) <= 2, "only the two steps that fetch tables are tried again, once"
    assert scanned <= 10 * book["loans"][book["lender"][:, 0] == 1].nbytes


def test_with_rare_categories_pca_is_refused(consortium):
    expect.fails(consortium.run(example("pca"), PCA | WITH_RARE_CATEGORIES), "TOO_FEW_ROWS")


@pytest.mark.parametrize(
    "force", [{"gram": "scan"}, {"gram": "sites"}, {"gram": "centre"}, {"planner": "naive"}], ids=str
)
def test_every_plan_for_cg_gives_the_same_answer(consortium, book, force):
    outcome = consortium.run(example("ridge-cg"), RIDGE | {"first": 5, "last": 24}, force=force)
    expect.matches(outcome, beta=references.ridge(dense(book)[:, 4:24], book["margins"], 1.0))


def test_a_job_names_the_one_version_of_each_site_that_it_used(consortium):
    outcome = expect.completes(consortium.run(example("logistic-descent"), LOGISTIC | {"iterations": 3}))

    lenders = [site for site in consortium.sites if site.startswith("lender")]
    assert sorted(outcome.job["versions"]) == sorted(lenders) and len(lenders) == 14
    for site in lenders:
        released = [line for line in consortium.boundary_log(site) if line.get("job") == outcome.job["id"]]
        aggregates = [line for line in released if line["kind"] == "aggregate"]
        assert {line["version"] for line in aggregates} == {outcome.job["versions"][site]}
        assert np.all([line["min_rows"] is None or line["min_rows"] >= 50 for line in aggregates])
