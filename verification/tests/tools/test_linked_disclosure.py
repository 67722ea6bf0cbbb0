"""What lawful jobs tell of one person of a linked dataset, and the partner's ordinary months. The tests share one cluster, and run in order."""

import larkspur
import numpy as np
import pandas as pd
import pytest
from larkspur import errors
from numpy.testing import assert_allclose
from sklearn.linear_model import LogisticRegression, Ridge
from sklearn.metrics import roc_auc_score

from ...harness.cluster import eventually, running_cluster
from .real_keys import EVERYONE, left_join, terms_of, write, write_policy

PEOPLE = EVERYONE[:8000]
KNOWN = PEOPLE[["borrower", "s0"]].assign(s1=PEOPLE.s1.mask(PEOPLE.index % 9 == 0), score=650 + 40 * PEOPLE.s2)[PEOPLE.known]
BUREAU, NEWCOMERS = KNOWN[KNOWN.index % 20 > 0], KNOWN[KNOWN.index % 20 == 0]
FOUND = PEOPLE.index.isin(BUREAU.index)
FLAGGED, IN_SEGMENT = BUREAU.index[[11, 23]]
RATED_MISS = PEOPLE.index[~FOUND][5]


def _loans() -> dict[str, pd.DataFrame]:
    """`thin` and the channel `new` mark borrowers whom the bureau lacks, and one each whom it knows. One of the former has a rating."""
    random = np.random.default_rng(5)
    loans = pd.DataFrame({"key": PEOPLE.index, "borrower": PEOPLE.borrower})
    loans["amount"] = random.normal(50, 10, len(loans))
    loans["margin"] = loans.amount / 10 + PEOPLE.s0 + random.normal(size=len(loans))
    loans["owner"] = (random.random(len(loans)) < 0.04).astype(int)
    loans["thin"] = (~PEOPLE.known & (random.random(len(loans)) < 0.6)).astype(int)
    loans["channel"] = np.where(~PEOPLE.known & (random.random(len(loans)) < 0.6), "new", "old")
    loans["rating"] = np.where(FOUND | (loans.index == RATED_MISS), random.normal(size=len(loans)), np.nan)
    loans["term"] = random.choice(["long", "short"], len(loans), p=[0.2, 0.8])
    loans["bad"] = (random.logistic(size=len(loans)) < PEOPLE.s0 / 2 - 1).astype(int)
    loans["stated"] = np.where(~FOUND | (loans.index == FLAGGED), random.normal(size=len(loans)), np.nan)
    loans.loc[FLAGGED, "thin"] = 1
    loans.loc[IN_SEGMENT, "channel"] = "new"
    return {"north": loans[:4000], "south": loans[4000:]}


LOANS = _loans()
JOINED = left_join(LOANS, BUREAU)

# It has the lenders' keys, so it needs no link.
PHONES = JOINED[["key"]].assign(calls=JOINED.s0 + np.random.default_rng(6).normal(size=len(JOINED)))


def _denial(client) -> str:
    try:
        client.means("bureau", "s0")
    except errors.PolicyDenied as refusal:
        return refusal.message
    return ""


def _has_souths_loans(client) -> bool:
    loans = client.datasets().get("loans")
    return loans is not None and loans.rows > len(LOANS["north"])


def _is_withheld(client) -> bool:
    try:
        client.count("bureau")
    except errors.KeyMismatch as refusal:
        return "does not share its borrowers" in refusal.message
    return False


def _refusal(model, label, columns, **options) -> str:
    try:
        model.fit("loans", label, columns, **options)
    except errors.TooFewRows as refusal:
        return refusal.message
    return ""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("linked")
    for lender, loans in LOANS.items():
        write(folder / "data" / lender, loans=loans)
    write(folder / "data" / "credit", bureau=BUREAU, phones=PHONES)
    policy = write_policy(folder / "policy.json", segments={"loans": {"channel": [], "term": []}}, dealers=["*"])
    with running_cluster(folder / "run", folder / "data", rtt_ms=0, policy=policy, dealers=1) as cluster:
        yield cluster
        assert cluster.failed_audits() == {}


@pytest.fixture(scope="module")
def client(cluster):
    return larkspur.connect(cluster.folder)


def test_a_flag_of_misses_does_not_give_its_one_hits_value(client):
    """The misses are filled with the mean, so the covariance would be that person's distance from it."""
    with pytest.raises(errors.TooFewRows):
        larkspur.PCA(2, client=client).fit("loans", columns=["thin", "bureau.s0"])


def test_nor_does_a_segment_of_misses(client):
    model = larkspur.PCA(2, standardize=False, client=client)
    with pytest.raises(errors.TooFewRows):
        model.fit("loans", columns=["amount", "bureau.score"], where='channel == "new"')


def test_nor_do_the_misses_give_the_one_value_that_a_lender_has_for_them(client):
    with pytest.raises(errors.TooFewRows):
        larkspur.PCA(2, client=client).fit("loans", columns=["rating", "bureau.found"])


def test_a_rare_flag_may_have_few_misses(client):
    assert 0 < (LOANS["north"].owner & ~FOUND[:4000]).sum() < 50
    model = larkspur.Ridge(client=client).fit("loans", "margin", ["owner", "bureau.s0"])
    columns = JOINED[["owner", "s0"]].fillna(JOINED.s0.mean())
    assert_allclose(model.coef_, Ridge().fit(columns, JOINED.margin).coef_, rtol=1e-9)


def test_a_flag_of_a_partners_gaps_does_not_give_its_one_value(client):
    with pytest.raises(errors.TooFewRows):
        larkspur.PCA(2, client=client).fit("loans", columns=["thin", "phones.calls"])


def test_nor_does_a_column_that_has_values_in_those_gaps_and_in_one_row_more(client):
    with pytest.raises(errors.TooFewRows):
        larkspur.PCA(2, client=client).fit("loans", columns=["stated", "phones.calls"])


def test_a_column_with_gaps_that_is_not_linked_meets_a_rare_flag(client):
    model = larkspur.Ridge(client=client).fit("loans", "margin", ["owner", "phones.calls"])
    columns = JOINED[["owner"]].assign(calls=PHONES.calls.fillna(PHONES.calls.mean()))
    assert_allclose(model.coef_, Ridge().fit(columns, JOINED.margin).coef_, rtol=1e-9)


def test_a_label_of_misses_does_not_give_its_one_hits_value(client):
    model = larkspur.LogisticRegression(penalty=None, tolerance=1e-5, client=client)
    with pytest.raises(errors.TooFewRows):
        model.fit("loans", "thin", ["amount", "bureau.s0"])


def test_no_job_has_one_lenders_range_alone(client):
    with pytest.raises(errors.PolicyDenied, match="pooled with those of more lenders"):
        client.only("north", "credit").means("bureau", "s0")


def test_a_lenders_least_lenders_and_datasets_bind_its_range(cluster, client):
    with terms_of(cluster, "north", least_lenders=1):
        eventually(lambda: not _denial(client.without("south")), 60, "the new terms")
        assert client.without("south").count("bureau") == len(LOANS["north"])
        assert "more lenders" in _denial(client.without("north"))
    with terms_of(cluster, "north", least_lenders=3):
        eventually(lambda: "more lenders" in _denial(client), 60, "the new terms")
    with terms_of(cluster, "north", datasets=[]):
        eventually(lambda: "its own dataset" in _denial(client), 60, "the new terms")
    eventually(lambda: not _denial(client), 60, "the old terms")


def test_a_lenders_analysts_bind_its_range_while_it_is_down_and_the_partner_restarts(cluster, client):
    other = larkspur.connect(cluster.folder, analyst="analyst-002")
    with terms_of(cluster, "north", analysts=["analyst-002"]):
        eventually(lambda: "this analyst" in _denial(client), 60, "the new terms")
        cluster.kill("north")
        cluster.kill("credit")
        cluster.command("start", "credit")

        assert "this analyst" in _denial(client)
        assert not _denial(other)
    cluster.command("start", "north")
    eventually(lambda: not _denial(client), 60, "the old terms")


def test_a_joined_ridge_runs_on_a_fifth_of_the_rows(client):
    model = larkspur.Ridge(client=client).fit("loans", "margin", ["amount", "bureau.s0"], where='term == "long"')

    cohort = JOINED.fillna({"s0": JOINED.s0.mean()})[JOINED.term == "long"]
    assert_allclose(model.coef_, Ridge().fit(cohort[["amount", "s0"]], cohort.margin).coef_, rtol=1e-9)


def test_a_joined_logit_runs_on_a_fifth_of_the_rows(client):
    model = larkspur.LogisticRegression(penalty=None, client=client)
    refusal = _refusal(model, "bad", ["amount", "bureau.s0"], where='term == "long"')
    assert not refusal, refusal

    cohort = JOINED.fillna({"s0": JOINED.s0.mean()})[JOINED.term == "long"]
    exact = LogisticRegression(C=1e300, solver="newton-cholesky", tol=1e-14).fit(cohort[["amount", "s0"]], cohort.bad)
    assert_allclose(model.coef_, exact.coef_, rtol=1e-9, atol=1e-10)


def test_a_joined_scorecard_is_cross_validated(client):
    model = larkspur.LogisticRegression(encoding="woe", bins=4, penalty=None, client=client)

    checked = larkspur.cross_validate(model, "loans", "bad", ["margin", "bureau.s0"], cv=3)

    fold = checked.estimators[1]
    alone = model.fit("loans", "bad", ["margin", "bureau.s0"], where="fold(3, 0) != 2")
    assert_allclose(fold.coef_, alone.coef_, rtol=1e-9)
    assert np.isfinite(alone.summary().std_error).all()
    assert checked.folds.auc[2] == pytest.approx(alone.validate("loans", "bad", where="fold(3, 0) == 2").auc, abs=0.005)
    assert checked.pooled.rows == checked.folds.rows.sum() == len(JOINED)
    exact = roc_auc_score(JOINED.bad, fold.predict_proba(JOINED.assign(**{"bureau.s0": JOINED.s0}))[:, 1])
    assert checked.pooled.auc == pytest.approx(exact, abs=0.015)


def test_a_flag_of_misses_withholds_the_standard_errors_whose_hessian_would_have_its_one_hit(client):
    model = larkspur.LogisticRegression(client=client).fit("loans", "bad", ["thin", "bureau.s0"])

    assert np.isfinite(model.coef_).all() and model.summary().std_error.isna().all()


def test_a_partner_may_refresh_its_values(cluster, tmp_path):
    refreshed = BUREAU.assign(s0=BUREAU.s0 + np.random.default_rng(7).normal(0, 0.1, len(BUREAU)))
    published = cluster.command("publish", "credit", write(tmp_path / "next", bureau=refreshed), check=False)
    assert published.returncode == 0, published.stderr


def test_a_column_with_gaps_of_its_own_outlasts_a_partners_append(cluster, client, tmp_path):
    cluster.command("publish", "--append", "credit", write(tmp_path / "more", bureau=NEWCOMERS))
    refusal = _refusal(larkspur.Ridge(client=client), "margin", ["amount", "bureau.s1"])
    assert not refusal, refusal


def test_a_lender_that_withdraws_its_dataset_too_is_in_no_job(cluster, client):
    write_policy(cluster.folder / "nodes" / "north" / "policy.json", least_lenders=1)
    eventually(lambda: not _denial(client.without("south")), 60, "the new terms")
    write_policy(cluster.folder / "nodes" / "south" / "policy.json", shares_borrowers_with={}, datasets=[])
    eventually(lambda: not _has_souths_loans(client), 60, "the withdrawal")

    assert _is_withheld(client)
    assert client.without("south").count("bureau") == len(LOANS["north"])


def test_a_withdrawal_outlasts_the_lender_and_the_leader(cluster, client):
    write_policy(cluster.folder / "nodes" / "north" / "policy.json", shares_borrowers_with={})
    eventually(lambda: _is_withheld(client.without("south")), 60, "the withdrawal")
    cluster.kill("north")
    cluster.kill("coordinator-1")
    cluster.command("start", "coordinator-1")
    eventually(lambda: "phones" in client.datasets(), 120, "the partner")

    assert _is_withheld(client.without("south"))
