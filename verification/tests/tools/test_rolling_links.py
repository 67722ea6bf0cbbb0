"""A link follows a book that rolls, under the library. Each answer is a pooled left join's, on the rows of the dates that it names.

The tests share one cluster, and run in order.
"""

import larkspur
import numpy as np
import pandas as pd
import pytest
from larkspur import errors
from numpy.testing import assert_allclose
from sklearn.decomposition import PCA
from sklearn.linear_model import LogisticRegression, Ridge

from ...harness.cluster import running_cluster
from .real_keys import BUREAU, LENDERS, left_join, loans_of, write, write_policy

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")

DECEMBER, JANUARY, FEBRUARY, MARCH, APRIL = (day.date() for day in pd.date_range("2024-12-31", periods=5, freq=pd.offsets.MonthEnd()))
THEIRS = ["s0", "s1"]
COLUMNS = ["amount", "bureau.s0", "bureau.s1"]
SHORT = 'term == "short"'


def batch(lender, rows, long_share, **options):
    loans = loans_of(lender, rows, **options)
    return loans.assign(term=np.random.default_rng(rows).choice(["long", "medium", "short"], rows, p=[long_share, 0.5 - long_share, 0.5]))


EXPORTS = {(lender, DECEMBER): batch(lender, rows, 0.25) for lender, rows in LENDERS.items()}
EXPORTS["credit", DECEMBER] = BUREAU[["borrower", *THEIRS]]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("rolling")
    for (site, _), rows in EXPORTS.items():
        write(folder / "data" / site, **{"bureau" if site == "credit" else "loans": rows})
    terms = {"segments": {"loans": {"term": []}}, "shares_borrowers_with": {"credit": "private"}}
    with running_cluster(folder / "run", folder / "data", rtt_ms=0, policy=write_policy(folder / "policy.json", **terms), as_of=DECEMBER) as cluster:
        yield cluster
        assert cluster.failed_audits() == {}


@pytest.fixture(scope="module")
def client(cluster):
    return larkspur.connect(cluster.folder)


@pytest.fixture
def publish(cluster, tmp_path):
    def publish(site, day, rows, *flags, delivered=None):
        EXPORTS[site, day] = rows
        export = write(tmp_path / f"{site}-{day}", **{"bureau" if site == "credit" else "loans": rows if delivered is None else delivered})
        return cluster.command("publish", "--as-of", day, *flags, site, export)

    return publish


def rows_behind(model, where=None):
    """With the gaps filled as the model says."""
    loans = {lender: EXPORTS[lender, day] for lender, day in model.as_of_.items() if lender != "credit"}
    joined = left_join(loans, EXPORTS["credit", model.as_of_["credit"]])
    joined = joined.query(where) if where else joined
    prefix = "bureau." if "amount" in model.feature_names_in_ else ""
    fills = model.preprocess(joined.rename(columns={name: prefix + name for name in THEIRS}))
    return joined, fills


def assert_ridge(client, where=None, **dates):
    model = larkspur.Ridge(client=client).fit("loans", "margin", COLUMNS, where=where)
    joined, columns = rows_behind(model, where)
    assert_allclose(model.coef_, Ridge().fit(columns, joined.margin).coef_, rtol=1e-9)
    assert model.as_of_ == model.as_of_ | dates


def assert_models(client, **dates):
    assert_ridge(client, **dates)
    assert_ridge(client.without("west"), **dates)

    components = larkspur.PCA(2, client=client).fit("loans", columns=COLUMNS)
    _, columns = rows_behind(components)
    pooled = PCA(2).fit((columns - columns.mean()) / columns.std(ddof=0))
    assert_allclose(components.explained_variance_ratio_, pooled.explained_variance_ratio_, rtol=1e-9)

    logit = larkspur.LogisticRegression(penalty=None, client=client).fit("bureau", "loans.bad", THEIRS)
    joined, columns = rows_behind(logit)
    exact = LogisticRegression(C=1e300, solver="newton-cholesky", tol=1e-14).fit(columns, joined.bad)
    assert_allclose(logit.coef_, exact.coef_, rtol=1e-9)


def test_a_view_that_waits_is_joined_at_its_own_version(client, publish):
    """Only a few long loans come."""
    added, old = batch("north", 1500, 0.01, first=10_000, among=slice(20_000, 23_000)), EXPORTS["north", DECEMBER]
    report = publish("north", JANUARY, pd.concat([old, added]), "--append", delivered=added)

    assert "by term: still serving 2024-12-31" in report.stdout and not report.stderr
    assert_models(client, north=JANUARY)
    assert_ridge(client, SHORT, north=DECEMBER)


def test_a_partners_new_scores_reach_every_version(client, publish):
    known = EXPORTS["credit", DECEMBER]
    publish("credit", JANUARY, known.assign(s0=known.s0 + np.random.default_rng(7).normal(0, 0.2, len(known))))

    assert_models(client, north=JANUARY, credit=JANUARY)
    assert_ridge(client, SHORT, north=DECEMBER, credit=JANUARY)


def test_a_refreshed_column_has_no_edge_that_few_have_crossed(client):
    old, new = (left_join({"west": EXPORTS["west", DECEMBER]}, EXPORTS["credit", day]).s0 for day in (DECEMBER, JANUARY))
    edges = client.histogram("bureau", "s0", bins=100).upper.dropna()[:-1]
    assert len(edges) > 2 and min(((old <= edge) != (new <= edge)).sum() for edge in edges) >= 50


def test_a_repeat_has_the_ranges_of_its_first_run(client):
    first = larkspur.Ridge(client=client).fit("loans", "margin", COLUMNS, where=SHORT).result_
    again = client.job(first.job_id).repeat().result()
    assert (again.versions, again.as_of) == (first.versions, first.as_of)


def test_the_link_follows_dropped_rows(client, publish):
    added = batch("north", 3000, 0.25, first=20_000, among=slice(23_000, 28_000))
    publish("north", FEBRUARY, pd.concat([EXPORTS["north", JANUARY][700:], added]), "--allow-dropped-rows")

    assert_models(client, north=FEBRUARY)
    assert_ridge(client, SHORT, north=FEBRUARY)


def test_a_lenders_erasure_reaches_the_partner_at_once(client, publish):
    earlier = client.job(larkspur.PCA(1, client=client).fit("bureau", columns=THEIRS).result_.job_id)
    loans = EXPORTS["south", DECEMBER]
    publish("south", MARCH, loans[loans.borrower != loans.borrower[loans.borrower.isin(BUREAU.borrower)].iloc[0]], "--erase")

    with pytest.raises(errors.VersionUnavailable):
        earlier.repeat().result()
    with pytest.raises((errors.TooFewRows, errors.PolicyDenied)):
        larkspur.PCA(1, client=client).fit("bureau", columns=THEIRS)
    assert_ridge(client.without("south"))


def test_the_lender_is_joined_again_with_its_next_loans(client, publish):
    added = batch("south", 3000, 0.25, first=20_000, among=slice(28_000, 33_000))
    publish("south", APRIL, pd.concat([EXPORTS["south", MARCH], added]), "--append", delivered=added)

    assert_models(client, south=APRIL)


def test_a_partners_erasure_closes_only_the_range_that_had_the_person(client, publish):
    known = EXPORTS["credit", JANUARY]
    elsewhere = pd.concat([EXPORTS["north", FEBRUARY], EXPORTS["south", APRIL]]).borrower
    person = known.borrower[known.borrower.isin(EXPORTS["west", DECEMBER].borrower) & ~known.borrower.isin(elsewhere)].iloc[0]
    publish("credit", APRIL, known[known.borrower != person], "--erase")

    with pytest.raises(errors.KeyMismatch, match="west"):
        larkspur.Ridge(client=client).fit("loans", "margin", COLUMNS)
    assert_ridge(client.without("west"), credit=APRIL)
