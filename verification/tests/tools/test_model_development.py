"""A scorecard is developed from start to end, at lenders that admit only the library and have declared the outcome."""

import larkspur
import numpy as np
import pandas as pd
import pytest
import statsmodels.api as sm
from larkspur import LogisticRegression, errors
from numpy.testing import assert_allclose, assert_array_equal
from sklearn import linear_model, metrics

from ...harness.command import larkspur as command
from ..known.marks import known_issue
from . import loan_book
from .books import cluster_of
from .credit import members
from .test_library import assert_matches_statsmodels

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")

BOOKS = loan_book.drawn(300_000)
LOANS = pd.concat(BOOKS.values())
NUMBERS = ["amount", "income", "rate", "score", "utilization", "age", "inquiries", "months_employed", "arrears"]
COLUMNS = ["term", "grade", "home", "purpose", *NUMBERS]
EARLY, LATE = 'issued < "2023-01-01"', 'issued >= "2023-01-01"'


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with cluster_of(tmp_path_factory.mktemp("development"), BOOKS, loan_book.POLICY) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def client(cluster):
    return larkspur.connect(cluster.folder)


@pytest.fixture(scope="module")
def scorecard(client):
    return LogisticRegression(penalty=None, encoding="woe", client=client).fit("loans", "bad", COLUMNS)


def round_trips(client):
    return client.jobs(limit=1)[0].result().stats["round_trips"]


def auc_on_pooled_deciles(loans, columns):
    def evidence(column):
        bins = pd.qcut(column, 10, duplicates="drop") if column.nunique() > 12 else column
        rate = loans.bad.groupby(bins.astype(str)).transform("mean").clip(1e-4)
        return np.log(rate / (1 - rate))

    X = loans[columns].apply(evidence)
    return metrics.roc_auc_score(loans.bad, linear_model.LogisticRegression(C=1e6).fit(X, loans.bad).decision_function(X))


def test_the_columns_that_can_be_used_are_known_in_one_round_trip(client):
    found = client.usable("loans", COLUMNS)
    assert round_trips(client) == 2, "the first pins the versions"
    assert list(found.index[found.summed]) == NUMBERS and found.fitted.all()
    assert found.gaps[["amount", "income", "months_employed"]].tolist() == ["none", "many", "few"]
    assert list(found.fill.dropna().index) == ["months_employed"]


@known_issue("P9: ties among the quantiles set off a further check of the squares", symptom="a seventh round trip")
def test_a_description_takes_six_round_trips(client):
    client.describe("loans")
    assert round_trips(client) <= 6, "a seventh round trip"


def test_a_description_is_that_of_pandas_and_says_why_it_withholds(client):
    found = client.describe("loans")
    assert round_trips(client) <= 7
    expected, given = LOANS[NUMBERS].describe().T, [name for name in NUMBERS if name != "months_employed"]
    assert_allclose(found.loc[given, ["count", "mean", "std"]], expected.loc[given, ["count", "mean", "std"]], rtol=1e-9)
    assert_allclose(found.loc[NUMBERS, ["25%", "50%", "75%"]], expected[["25%", "50%", "75%"]], rtol=0.03, atol=0.5)
    assert "a few missing cells" in found.reason["months_employed"]
    assert_array_equal(found.reason != "", found.withheld != "")


def test_information_values_have_fine_bins_and_are_exact(client):
    found = client.information_values("loans", "bad", COLUMNS)
    assert round_trips(client) <= 6
    assert found.bins[NUMBERS].median() >= 6
    for column in "score", "income", "grade":
        rows = members(LOANS[column], client.woe("loans", column, "bad").table)
        bads, goods = (np.array([np.mean(own[LOANS.bad == side]) for own in rows]) for side in (1, 0))
        assert found.iv[column] == pytest.approx(np.sum((goods - bads) * np.log(goods / bads)), rel=1e-9)


def test_every_table_of_a_column_is_made_of_the_same_bins(client):
    finest = set(client.woe("loans", "rate", "bad", bins=1000).table.upper)
    tables = [client.woe("loans", "rate", "bad", bins=bins).table for bins in (2, 3, 5, [10.3, 15.1])]
    for table in [*tables, client.means("loans", "bad", by="rate", bins=4)]:
        assert len(table) > 1 and set(table.upper) <= finest


def test_a_scorecard_is_as_good_as_one_on_the_pooled_rows(scorecard):
    assert_matches_statsmodels(scorecard, LOANS)
    auc = metrics.roc_auc_score(LOANS.bad, scorecard.decision_function(LOANS))
    assert auc > auc_on_pooled_deciles(LOANS, COLUMNS) - 0.01
    least, most = scorecard.validate("loans", "bad").auc_bounds
    assert least <= auc <= most


def everyday_calls(client, scorecard):
    """By name. Each gives a result that is checked against pandas, or raises."""
    cohorts = {None: LOANS, 'term == "long"': LOANS[LOANS.term == "long"], EARLY: LOANS[LOANS.issued < "2023-01-01"]}

    def histogram(column, where=None):
        table, values = client.histogram("loans", column, where=where), cohorts[where].eval(column)
        assert_array_equal(table["count"], np.sum(members(values, table), axis=1))

    def mean(column, by, where=None):
        table, rows = client.means("loans", column, by=by, where=where), cohorts[where]
        if len(table) == 1 or table[column].isna().any():
            raise errors.TooFewRows("withheld")
        assert_allclose(table[column], [rows[column][own].mean() for own in members(rows[by], table)], rtol=1e-9)

    def stability(column, bins=10):
        table = client.psi("loans", column, expected=EARLY, actual=LATE, bins=bins).table
        assert_array_equal(table.expected_count, np.sum(members(cohorts[EARLY][column], table), axis=1))

    def logit(columns, where=None, **options):
        model = LogisticRegression(penalty=None, client=client, **options).fit("loans", "bad", columns, where=where)
        pooled = linear_model.LogisticRegression(C=np.inf, solver="newton-cholesky", tol=1e-12)
        assert_allclose(model.coef_, pooled.fit(model.preprocess(cohorts[where]), cohorts[where].bad).coef_, rtol=1e-5)

    calls = {f"histogram of {one}": lambda one=one: histogram(one) for one in [*COLUMNS, "log(income)", "amount / income"]}
    calls |= {f"default rate by {one}": lambda one=one: mean("bad", one) for one in COLUMNS}
    calls |= {f"psi of {one}": lambda one=one: stability(one) for one in COLUMNS}
    return calls | {
        "histogram of long loans": lambda: histogram("rate", 'term == "long"'),
        "amount by grade": lambda: mean("amount", "grade"),
        "income by purpose": lambda: mean("income", "purpose"),
        "rate by score, of long loans": lambda: mean("rate", "score", 'term == "long"'),
        "early default rate by grade": lambda: mean("bad", "grade", EARLY),
        "psi at given scores": lambda: stability("score", [0, 620, 660, 700, 740]),
        "psi at given rates": lambda: stability("rate", [8.5, 11.25, 14.75, 18]),
        "psi of the scorecard": lambda: scorecard.psi("loans", expected=EARLY, actual=LATE),
        "correlations": lambda: client.correlation("loans", ["amount", "rate", "score", "age"]),
        "logit on numbers": lambda: logit(["rate", "log(income)", "utilization", "months_employed"]),
        "logit on a ratio": lambda: logit(["rate", "amount / income"]),
        "logit on levels": lambda: logit(["rate", "term", "purpose"]),
        "logit on clipped numbers": lambda: logit(["rate", "amount"], winsorize=0.05),
        "monotonic scorecard": lambda: logit(["rate", "score", "income"], encoding="woe", monotonic=True, bins=5),
        "early scorecard": lambda: logit(["rate", "score", "grade"], EARLY, encoding="woe"),
        "cross-validation": lambda: larkspur.cross_validate(scorecard, "loans", "bad", ["rate", "score"], cv=3),
    }


def test_a_logit_with_rare_pairs_of_levels_takes_few_round_trips_and_has_no_errors(client):
    before = {job.id for job in client.jobs()}
    model = LogisticRegression(penalty=None, merge_levels=True, client=client).fit("loans", "bad", COLUMNS)
    assert model.repairs_, "which take two of the round trips"
    assert sum(job.status().stats["round_trips"] for job in client.jobs() if job.id not in before) <= 20 + 2
    fit, summary = sm.Logit(LOANS.bad, model.preprocess(LOANS).assign(one=1)).fit(tol=1e-14, disp=False), model.summary()
    assert np.linalg.norm(summary.coefficient[:-1] - fit.params[:-1]) < 1e-9 * np.linalg.norm(fit.params[:-1])
    assert model.stderr_is_withheld_ and summary.std_error.isna().all()


def test_no_linear_fit_gives_the_amounts_of_the_few_defaults_beyond_a_clamp(client):
    ridge = larkspur.Ridge(winsorize=0.02, client=client).fit("loans", "bad", ["amount"])
    logit = LogisticRegression(winsorize=0.02, client=client).fit("loans", "bad", ["amount"])
    pca = larkspur.PCA(winsorize=0.02, client=client).fit("loans", columns=["amount", "bad"])
    for model in ridge, logit, pca:
        assert len(model.repairs_["amount"]) == 2 and "clipped" not in model.transforms_["amount"]
    assert "clipped" in larkspur.Ridge(winsorize=0.02, client=client).fit("loans", "rate", ["amount"]).transforms_["amount"]
    assert larkspur.Ridge(client=client).fit("loans", "bad", ["amount"]).coef_.all()


def test_the_log_shows_enough_rows_behind_each_count_of_the_outcome(cluster, client):
    events = client.only("lender-6", "lender-7").woe("loans", "rate", "bad").table.events
    assert events.min() < 50
    counts = [line for line in cluster.boundary_log("lender-7") if line["what"] == "partial, outcome counts"]
    assert counts and min(line["min_rows"] or 50 for line in counts) >= 50
    assert "Counts of a declared outcome" in command("audit", cluster.nodes["lender-7"]["boundary_log"]).stdout


def test_under_a_tenth_of_everyday_calls_are_refused(client, scorecard):
    calls, refused = everyday_calls(client, scorecard), {}
    for name, call in calls.items():
        try:
            call()
        except (errors.TooFewRows, errors.PolicyDenied) as refusal:
            refused[name] = refusal.message
    print(len(calls), "calls, of which these were refused:", refused)
    assert len(refused) < len(calls) / 10, refused
    assert not [name for name in refused if name.startswith("psi")]
