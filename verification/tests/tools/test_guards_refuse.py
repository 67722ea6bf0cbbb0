"""At sites that admit only the library a guard may refuse a call, but it never gives another figure than was asked for."""

import larkspur
import numpy as np
import pandas as pd
import pytest
from larkspur import PCA, LogisticRegression, Ridge, errors
from numpy.testing import assert_allclose, assert_array_equal

from .books import LIBRARY, cluster_of
from .credit import members
from .test_library import assert_matches_statsmodels

ROWS = 16000
LONG = 'term == "long"'


def _loans():
    random, south = np.random.default_rng(2201), np.arange(ROWS) >= ROWS // 2
    price = random.integers(20, 400, ROWS) * 500
    percent = np.where(random.random(ROWS) < 0.7, random.choice([60, 70, 80, 95], ROWS), random.integers(30, 101, ROWS))
    loans = pd.DataFrame(
        {
            "term": np.where(np.arange(ROWS) % 4 == 0, "short", "long"),
            "arrears": random.choice([0.0, 1, 2, 3], ROWS, p=[0.7, 0.15, 0.1, 0.05]),
            "insured": pd.array(random.random(ROWS) < 0.9),
            "income": random.lognormal(10 + south, 0.3).round(),
            "fee": np.where(random.random(ROWS) < 0.5, 100, random.uniform(0, 200, ROWS)),
            "price": price / 1000,
            "loan": price * percent // 100 / 1000,
            "rate": random.integers(1, 1001, ROWS) / 1000,
            "home": random.choice(["flat", "house", "trailer"], ROWS, p=[0.35, 0.55, 0.1]),
            "grade": random.choice([1, 2, 3], ROWS),
            "job": random.choice(["clerk", "manager", "retired", "self"], ROWS),
            "risk": random.uniform(0.2, 0.7, ROWS),
            "weight": 2,
        }
    )
    loans["bad"] = 1 * (random.random(ROWS) < loans.risk)
    loans["late"] = loans.bad * (loans.job != "retired") * (loans.grade > 1)
    loans["bonus"] = (loans.income / 8).mask((loans.job == "retired") | (loans.job == "self") & (random.random(ROWS) < 0.3))
    loans["status"] = loans.bad.map({0: "good", 1: "bad"}).mask(south & (loans.term == "short"))
    for number in range(3):
        loans[f"score{number}"] = (loans.risk + random.normal(0, 0.02, ROWS)).round(5)
    # The north lacks three cells in its short loans, of which only the first is on a trailer, or of rank 3.
    loans.loc[[4, 8, 12], ["arrears", "insured", "income", "fee"]] = np.nan
    short = (loans.term == "short") & (loans.index > 0)
    loans.loc[0, ["home", "rate", "grade"]] = ["trailer", 0.1 + 0.2, 3]
    loans.loc[short & (loans.home == "trailer"), "home"] = "flat"
    branch, rank = random.integers(0, 10, ROWS), np.r_[3, random.integers(1, 4, ROWS - 1)]
    loans["rank"] = np.where(short & (rank == 3), 1, rank)
    for name, first in {"ten": 4_100_200_300, "fifteen": 410_020_030_040_050, "negative": -4_100_200_300_400}.items():
        loans[name] = first + branch
    return loans.assign(fraction=(41_002_003_000 + branch) / 1e10, huge=1e18 * (branch + 1), thirds=(branch + 1) / 3)


LOANS = _loans()


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    books = {"north": LOANS[: ROWS // 2], "south": LOANS[ROWS // 2 :]}
    policy = LIBRARY | {"weights": {"loans": ["weight"]}}
    with cluster_of(tmp_path_factory.mktemp("guards"), books, policy) as cluster:
        yield larkspur.connect(cluster.folder)


def logit(client, column, where=None, **options):
    return LogisticRegression(penalty=None, client=client, **options).fit("loans", "bad", [column], where=where)


@pytest.mark.parametrize(
    ("column", "asked", "impute"),
    [("arrears", 0, "auto"), ("arrears", 0, "median"), ("insured", 1, "auto"), ("income", LOANS.income.median() // 1000, "median")],
)
def test_a_few_gaps_get_no_other_fill_than_was_asked_for(client, column, asked, impute):
    with pytest.raises(errors.TooFewRows, match=f"gaps of '{column}' cannot be filled with {asked:.0f}") as refusal:
        logit(client, column, impute=impute)
    assert 'impute="fixed"' in refusal.value.hint


@pytest.mark.parametrize(("column", "fill"), [("fee", 100), ("income", 20000)])
def test_by_default_they_get_a_certified_fill_that_is_typical_and_a_warning(client, column, fill):
    with pytest.warns(UserWarning, match=f"gaps of '{column}' are filled with {fill}:"):
        model = logit(client, column)
    assert model.preprocess({column: [np.nan]})[column].item() == client.usable("loans", column).fill.item() == fill
    assert_matches_statsmodels(model, LOANS)


@pytest.mark.parametrize("column", ["income", "fee"])
def test_nor_does_a_mean_become_the_fill_that_the_sites_take(client, column):
    with pytest.raises(errors.TooFewRows, match=f"gaps of '{column}' cannot be filled with its mean"):
        logit(client, column, impute="mean")


def test_a_median_that_the_sites_take_is_given(client):
    model = logit(client, "fee", impute="median")
    assert_array_equal(model.preprocess(LOANS).fee, LOANS.fee.fillna(LOANS.fee.median()))
    assert_matches_statsmodels(model, LOANS)


def test_the_fixed_fill_may_be_asked_for(client):
    model = LogisticRegression(penalty=None, impute="fixed", client=client).fit("loans", "bad", ["arrears", "bonus"])
    assert_allclose(model.preprocess({"arrears": [np.nan], "bonus": [np.nan]}), [[3, LOANS.bonus.mean()]], rtol=1e-9)
    assert_matches_statsmodels(model, LOANS)


def test_a_cohort_without_those_gaps_is_fitted_and_its_model_scores_none(client):
    model = logit(client, "arrears", LONG)
    assert_matches_statsmodels(model, LOANS[LOANS.term == "long"])
    with pytest.raises(ValueError, match="'arrears' has missing values"):
        model.predict_proba(LOANS)
    with pytest.raises(errors.ScriptError, match="'arrears' has missing values"):
        model.validate("loans", "bad")


@pytest.mark.parametrize("formula", ["log(rate)", "log(1 + rate)", "sqrt(rate)", "rate ** 2", "loan / price"])
def test_a_row_within_rounding_of_an_edge_is_counted_in_the_bin_that_holds_it(client, formula):
    table = client.woe("loans", formula, "bad", bins=100).table
    assert len(table) > 8
    assert_array_equal(table["count"], np.sum(members(LOANS.eval(formula), table), axis=1))
    assert logit(client, formula, encoding="woe", bins=100).coef_.item() == pytest.approx(-1, rel=1e-9)


def test_a_ratio_that_would_lose_most_of_its_edges_is_refused(client):
    with pytest.raises(errors.TooFewRows, match="'price / loan' has no bins") as refusal:
        client.woe("loans", "price / loan", "bad")
    assert "upside down" in refusal.value.hint


@pytest.mark.parametrize(("column", "levels"), [("home", "'house' and 'trailer'"), ("rank", "'2' and '3'")])
def test_levels_share_a_coefficient_only_if_the_analyst_allows_it(client, column, levels):
    said = f"{levels} of '{column}' cannot be kept apart"
    for model, label in (LogisticRegression, "bad"), (Ridge, "risk"), (PCA, None):
        with pytest.raises(errors.TooFewRows, match=said) as refusal:
            model(encoding="onehot", client=client).fit("loans", label, [column], where=LONG)
        assert "merge_levels=True" in refusal.value.hint
    with pytest.warns(UserWarning, match=said):
        assert logit(client, column, LONG, encoding="onehot", merge_levels=True).coef_.size == 1
    assert logit(client, column, encoding="onehot").coef_.size == 2
    with pytest.warns(UserWarning, match=said):
        client.woe("loans", column, "bad", where=LONG)
    with pytest.warns(UserWarning, match=said):
        client.means("loans", "risk", by=column, where=LONG)


@pytest.mark.parametrize("weight", [None, "weight"])
def test_no_band_is_blurred_by_more_than_eleven_rows(client, weight):
    misses = []
    for score in "score0", "score1", "score2":
        bands = client.validate("loans", score, "bad", bins=50, sample_weight=weight).calibration
        exact = [(own.sum(), LOANS.bad[own].sum()) for own in members(LOANS[score], bands)]
        misses.extend(bands[["count", "events"]].to_numpy() / (2 if weight else 1) - exact)
    assert len(misses) > 60 and np.abs(misses).max() <= 11 and np.std(misses, axis=0).min() > 1.5


@pytest.mark.parametrize(("columns", "by"), [(["bonus", "risk"], "job"), (["late"], "job"), (["late"], "grade")])
def test_a_mean_needs_no_gap_and_no_event_in_a_bin(client, columns, by):
    assert_allclose(client.means("loans", columns, by=by)[columns], LOANS.groupby(by)[columns].mean(), rtol=1e-9)


def test_a_column_whose_means_are_withheld_merges_no_bins(client):
    found = client.means("loans", ["bad", "income"], by="job")
    assert_allclose(found.bad, LOANS.groupby("job").bad.mean(), rtol=1e-9)
    assert found.income.isna().all()


@pytest.mark.parametrize("column", ["ten", "fifteen", "negative", "fraction", "thirds"])
def test_values_that_differ_in_their_last_digits_have_bins_of_their_own(client, column):
    assert_allclose(client.woe("loans", column, "bad").table.event_rate, LOANS.groupby(column).bad.mean(), rtol=1e-12)
    assert_array_equal(client.histogram("loans", column)["count"], LOANS.groupby(column).size())


def test_a_warning_says_where_the_edges_end(client):
    with pytest.warns(UserWarning, match="'huge' are beyond 1e17"):
        client.histogram("loans", "huge")


def test_a_condition_makes_no_non_event_of_a_row_without_an_outcome(client):
    bad, model = 'status == "bad"', LogisticRegression(penalty=None, client=client)
    assert_matches_statsmodels(model.fit("loans", bad, ["risk"], where=LONG), LOANS[LOANS.term == "long"])
    for call in (
        lambda: model.validate("loans", bad),
        lambda: client.woe("loans", "risk", bad),
        lambda: larkspur.cross_validate(model, "loans", 'status != "good"', ["risk"]),
        lambda: Ridge(client=client).fit("loans", bad, ["risk"]),
        lambda: model.fit("loans", bad, ["risk"]),
    ):
        with pytest.raises(errors.ScriptError, match="status has missing values") as refusal:
            call()
    assert f"notna(status) and ({bad})" in refusal.value.hint
    model.fit("loans", f"notna(status) and ({bad})", ["risk"])
    assert_matches_statsmodels(model, LOANS.assign(bad=LOANS.status == "bad"))


def _cards():
    random, rows = np.random.default_rng(20), 6000
    balance, south = random.lognormal(8.2, 0.8, rows).round(2), np.arange(rows) >= 3000
    cards = pd.DataFrame({"balance": balance, "owed": np.r_[balance[:-1], 77], "term": np.tile(["long", "short"], 3000)})
    cards["net"] = (balance**0.9 + random.normal(0, 1, rows)).round(2)
    cards["salary"] = np.where(random.random(rows) < 0.3, np.nan, random.lognormal(10, 0.5, rows).round())
    cards["patchy"] = (cards.salary**0.9 + random.normal(0, 3, rows)).round()
    cards["bad"] = 1 * (random.logistic(size=rows) < np.log(balance) - 8.5)
    cards["risk"] = random.random(rows).round(5)
    cards["opened"] = pd.Timestamp("2020-01-01") + pd.to_timedelta(random.integers(0, 730, rows), "D")
    # The south has a refund on ten long loans and sixty short ones, and no other fee. It has a limit on ten long loans.
    cards["fee"] = np.where(south | (random.random(rows) < 0.2), 0, random.uniform(1000, 9000, rows).round())
    cards.loc[[*range(3000, 3020, 2), *range(3001, 3120, 2)], "fee"] = -5
    cards["limit"] = np.where(south, np.nan, random.uniform(1000, 9000, rows).round())
    cards.loc[3200:3218:2, "limit"] = 8800
    # One borrower has no rent on file, and one has savings of 0.
    cards["rent"] = random.lognormal(7, 0.5, rows).round(2)
    cards["savings"] = np.where(random.random(rows) < 0.3, np.nan, random.lognormal(8, 0.5, rows).round(2))
    cards.loc[cards.dropna().index[:2], ["rent", "savings"]] = [[np.nan, 3000], [900, 0]]
    return cards


CARDS = _cards()


@pytest.fixture(scope="module")
def issuers(tmp_path_factory):
    policy = LIBRARY | {"segments": {"loans": {"term": [], "opened": ["2021-01-01"]}}}
    with cluster_of(tmp_path_factory.mktemp("cards"), {"north": CARDS[:3000], "south": CARDS[3000:]}, policy) as cluster:
        yield larkspur.connect(cluster.folder)


def test_a_quantile_is_not_taken_from_the_other_lenders_if_one_counts_nothing(issuers):
    quartile = issuers.describe("loans", ["balance", "owed"]).loc["owed", "25%"]
    assert np.isnan(quartile) or quartile == pytest.approx(CARDS.owed.quantile(0.25), rel=0.1)


def test_a_lender_that_counts_nothing_in_one_cohort_makes_no_shift(issuers):
    assert issuers.psi("loans", "fee", actual=LONG).psi < 0.02


def test_nor_do_gaps_that_are_counted_apart_in_only_one_cohort(issuers):
    with pytest.raises(errors.TooFewRows, match="too few rows to divide it"):
        issuers.psi("loans", "limit", expected='term == "short"', actual=LONG)


@pytest.mark.parametrize("column", ["net", "patchy"])
def test_a_number_that_orders_the_rows_like_an_earlier_one_is_refused_by_name(issuers, column):
    said = f"allow no edge of '{column}'"
    with pytest.raises(errors.TooFewRows, match=said):
        issuers.means("loans", "risk", by=column)
    with pytest.raises(errors.TooFewRows, match=said):
        issuers.woe("loans", column, "bad")
    with pytest.warns(UserWarning, match=said):
        found = issuers.information_values("loans", "bad", [column, "balance"]).iv
    assert list(found.index) == ["balance", column] and found["balance"] > 0.3 and np.isnan(found[column])
    assert issuers.means("loans", "risk", by=column, bins=1)["count"].sum() == len(CARDS)


@pytest.mark.parametrize("encoding", ["woe", "onehot"])
def test_a_fit_says_that_it_has_only_the_gaps_of_such_a_number(issuers, encoding):
    with pytest.warns(UserWarning, match="allow no edge of 'patchy'"):
        logit(issuers, "patchy", encoding=encoding)


@pytest.mark.parametrize("formula", ["salary / rent", "salary / savings", "log(savings)"])
def test_nothing_is_summed_over_gaps_that_are_one_row_more_than_those_of_the_operands(issuers, formula):
    with pytest.warns(UserWarning, match="missing"):
        assert "(missing)" not in issuers.woe("loans", formula, "bad").table.index
    assert issuers.means("loans", formula, by="bad")[formula].isna().all()
    for options in {"impute": "mean"}, {"impute": "fixed", "missing_indicator": True}:
        with pytest.raises(errors.TooFewRows):
            logit(issuers, formula, **options)
    assert_matches_statsmodels(logit(issuers, formula, impute="fixed"), CARDS)


def test_gaps_that_are_exactly_those_of_the_operands_keep_their_bin(issuers):
    table = issuers.woe("loans", "savings / salary", "bad").table
    assert table["count"]["(missing)"] == (CARDS.savings / CARDS.salary).isna().sum()
    found = issuers.correlation("loans", ["sqrt(savings)", "risk"]).iloc[0, 1]
    assert found == pytest.approx(np.sqrt(CARDS.savings).corr(CARDS.risk), rel=1e-9)


def test_means_say_that_a_few_rows_have_left_one_bin(issuers):
    with pytest.warns(UserWarning, match="no two bins of 'limit'"):
        assert len(issuers.means("loans", "risk", by="limit")) == 1


def test_a_test_that_sets_one_days_rows_apart_is_denied_with_the_test_to_use(issuers):
    assert issuers.count("loans", where='opened < "2021-01-01"') == (CARDS.opened < "2021-01-01").sum()
    with pytest.raises(errors.PolicyDenied, match="with < or >="):
        issuers.count("loans", where='opened <= "2021-01-01"')
