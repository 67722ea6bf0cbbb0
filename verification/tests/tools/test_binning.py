"""Weighted bins, merged levels, the points table, and expressions that are infinite in a few rows."""

import subprocess
import sys

import larkspur
import numpy as np
import pandas as pd
import pytest
from larkspur import LogisticRegression, Ridge, errors
from numpy.testing import assert_allclose, assert_array_equal

from ...harness.cluster import running_cluster
from ...harness.command import ROOT
from .credit import members
from .overhear import calls_of
from .points import score_by_table
from .test_models import FAMILY, reference

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning")

LARGE, SMALL = 9000, 1500


def _levels(random, bad, counts) -> np.ndarray:
    """Deals each level so many bad rows and so many good ones. The first takes those that are left."""
    levels = np.full(len(bad), next(iter(counts)), dtype=object)
    for side, rows in enumerate((np.flatnonzero(bad), np.flatnonzero(~bad))):
        dealt = [level for level, sizes in list(counts.items())[1:] for _ in range(sizes[side])]
        levels[random.permutation(rows)[: len(dealt)]] = dealt
    return levels


def _book(rows: int) -> pd.DataFrame:
    """A fifth of the loans are bad. Only the small lender has too few in `status`, and both do in `channel`."""
    random, times = np.random.default_rng(rows), rows // SMALL
    bad = random.permutation(rows) < rows // 5
    x = (random.normal(size=rows) + bad).round(1)
    status = {"middle": (), "best": (30 * times, 450 * times), "worst": (150 * times, 150 * times)}
    channel = {"risky": (), "direct": (20, 250 * times), "safe": (60 * times, 500 * times)}
    gap = _levels(random, bad, {False: (), True: (12 * times, 200 * times)}).astype(bool)
    home = random.choice(["own", "rent", "a | b", "boat", None], rows, p=[0.3, 0.25, 0.15, 0.15, 0.15])
    income = random.integers(2, 13, rows) * 10.0 - 10 * bad
    income[:3] = 0
    return pd.DataFrame(
        {
            "bad": bad * 1,
            "x": x,
            "gappy": np.where(random.random(rows) < 0.3, np.nan, x.round() + random.integers(0, 6, rows)),
            "safe_gaps": np.where(gap, np.nan, np.clip(x.round(), -1, 2)),
            "income": income,
            "debt": np.where(random.random(rows) < 0.1, np.nan, income),
            "issued": pd.Timestamp("2020-01-01") + pd.to_timedelta(random.integers(0, 5, rows), "D"),
            "home": home,
            "status": _levels(random, bad, status),
            "channel": _levels(random, bad, channel),
            # At the small lender, 30 rows.
            "grade": np.where(np.arange(rows) < 30 * times, "G", random.choice(["A", "B", "F"], rows)),
            "w": random.uniform(0.5, 1.5, rows) * np.where(bad, 1, 1 + 3 * (home == "own")) * np.exp(x / 2),
            "kept": (home != "boat") * (x > -0.5) * random.integers(0, 4, rows),
            # One row outweighs the others of its fine bin, but not those of a wide one.
            "heavy": np.where(np.arange(rows) == np.argmax(np.where(bad, x, 0)), 900, 1) + random.random(rows) / 10,
        }
    )


LOANS = pd.concat([_book(LARGE), _book(SMALL)], ignore_index=True)

# A flag with gaps. The small lender has few gaps in one status and few ones in another. The large one has three zeros in the worst.
_ones = (LOANS.status == "worst") | (LOANS.index % np.where(LOANS.status == "best", 14, 2) == 1)
LOANS["paid"] = np.where(LOANS.index % 10 == 0, np.nan, _ones)
LOANS.loc[LOANS[(LOANS.status == "worst") & LOANS.paid.notna()].index[:3], "paid"] = 0


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    folder = tmp_path_factory.mktemp("binning")
    for site, rows in {"large": LOANS[:LARGE], "small": LOANS[LARGE:]}.items():
        (folder / "data" / site).mkdir(parents=True)
        rows.to_csv(folder / "data" / site / "loans.csv", index_label="key")
    with running_cluster(folder / "run", folder / "data", rtt_ms=0) as cluster:
        yield larkspur.connect(cluster.folder)
        assert cluster.failed_audits() == {}


def share(rows, weights) -> float:
    return np.average(rows, weights=weights)


@pytest.mark.parametrize("weight", ["w", "kept", "heavy", "w / 1000000"])
def test_weights_of_evidence_are_those_of_the_weighted_rows(client, weight):
    model = LogisticRegression(penalty=None, encoding="woe", bins=3, client=client)
    model.fit("loans", "bad", ["x", "home", "status"], sample_weight=weight)
    rows = LOANS.assign(weight=LOANS.eval(weight, engine="python")).query("weight > 0", engine="python")
    features = model.preprocess(rows)
    for _, feature in features.items():
        totals = rows.weight.groupby([feature, rows.bad]).sum().unstack()
        assert len(totals) > 1
        assert_allclose(totals.index, np.log(totals[0] / totals[0].sum() / (totals[1] / totals[1].sum())), rtol=1e-9)
    fit = reference(rows.bad, features, FAMILY.Binomial(), var_weights=rows.weight)
    assert_allclose(model.summary().coefficient, fit.params, rtol=1e-8)


def test_fills_limits_and_shares_are_weighted(client):
    options = dict(encoding={"x": "onehot"}, bins=2, min_frequency=0.12, client=client)
    features = Ridge(**options).fit("loans", "income", ["gappy", "x", "home"], sample_weight="w").preprocess(LOANS)
    known = LOANS.dropna(subset="gappy")
    assert_allclose(features.gappy[LOANS.gappy.isna()], np.average(known.gappy, weights=known.w), rtol=1e-9)
    assert share(features.filter(like="x=").iloc[:, 0], LOANS.w) == pytest.approx(0.5, abs=0.05)
    assert "home=a | b | boat" in features

    model = Ridge(impute="median", winsorize=0.15, client=client).fit("loans", "income", ["x"], sample_weight="w")
    limits = model.preprocess({"x": [-99, np.nan, 99]}).x
    assert_allclose([share(LOANS.x <= limit, LOANS.w) for limit in limits], [0.15, 0.5, 0.85], atol=0.05)


def test_rows_of_weight_zero_teach_nothing(client):
    model = LogisticRegression(penalty=None, missing_indicator=True, client=client)
    columns, rows = ["gappy", "home", "debt"], LOANS[LOANS.debt.notna() & (LOANS.kept > 0)]
    weighted = model.fit("loans", "bad", columns, sample_weight="kept * notna(debt)").summary().coefficient
    assert "home=boat" not in weighted and "debt=(missing)" not in weighted
    repeated = rows.loc[rows.index.repeat(rows.kept)]
    assert model.preprocess(rows[rows.gappy.isna()]).gappy.iloc[0] == pytest.approx(repeated.gappy.mean(), rel=1e-9)
    assert_allclose(weighted, reference(repeated.bad, model.preprocess(repeated), FAMILY.Binomial()).params, rtol=1e-8)


@pytest.mark.parametrize(
    "column, where, expected",
    [
        ("status", None, ["best | middle", "worst"]),
        ("channel", None, ["direct | risky", "safe"]),
        ("status", "fold(5, 1) != 1", ["best | middle", "worst"]),
        ("status", 'site("small")', ["best | middle", "worst"]),
    ],
)
def test_a_level_with_few_events_joins_the_next_in_order_with_a_warning(client, column, where, expected):
    with pytest.warns(UserWarning, match="merged by their order.*`outcomes`"):
        table = client.woe("loans", column, "bad", where=where).table
    assert list(table.index) == expected
    if where is None:
        assert_array_equal(table.events, [LOANS.bad[rows].sum() for rows in members(LOANS[column], table)])
        assert list(client.means("loans", "bad", by=column).index) == list(table.index)


@pytest.mark.filterwarnings("ignore::UserWarning")
def test_in_a_fold_a_level_stays_apart_just_if_it_keeps_enough_events(client):
    """The secret draw leaves the small lender's safe loans 48 events on average."""
    folds = "fold(5, 1) != 1"
    try:
        has_enough = client.count("loans", where=f'{folds} and channel == "safe" and bad == 1 and site("small")') >= 50
    except errors.TooFewRows:
        has_enough = False
    table = client.woe("loans", "channel", "bad", where=folds).table
    assert list(table.index) == (["direct | risky", "safe"] if has_enough else ["direct | risky | safe"])


@pytest.mark.parametrize("column", ["status", "channel", "safe_gaps"])
def test_no_bin_that_is_counted_on_the_way_has_a_few_events_at_a_lender(client, column):
    table = client.woe("loans", column, "bad", bins=1000).table
    (counted,) = calls_of(client, "withBothClasses", 'bins[, "count":"events"]')
    assert len(table) > 1
    assert_array_equal(counted, table[["count", "events"]])
    for rows in members(LOANS[column], table):
        assert LOANS.bad[:LARGE][rows[:LARGE]].sum() >= 50 and LOANS.bad[LARGE:][rows[LARGE:]].sum() >= 50


def test_a_level_with_few_rows_joins_the_next_in_order(client):
    assert list(client.histogram("loans", "grade").index) == ["A", "B", "F | G"]


def test_a_flags_mean_does_not_count_its_few_zeros(client):
    table = client.means("loans", "paid", by="status")
    rows = members(LOANS.status, table)
    assert_allclose(table.paid, [LOANS.paid[own].mean() for own in rows], rtol=1e-9)
    assert all((LOANS.paid[:LARGE][own[:LARGE]] == 0).sum() >= 50 for own in rows)


STRANGERS = pd.DataFrame(
    {
        "x": [np.nan, -50, 50, 0.3],
        "gappy": [np.nan, 1e6, -1e6, 3],
        "debt": [0, np.nan, -1, 1e9],
        "issued": pd.to_datetime([None, "1999-01-01", "2020-01-03", "2050-01-01"]),
        "home": ["castle", "boat", None, "a"],
        "status": [None, "unheard of", "best", "worst"],
    }
)


@pytest.mark.filterwarnings("ignore:winsorize clips no")
@pytest.mark.parametrize(
    "options",
    [dict(winsorize=0.1, missing_indicator=True), dict(encoding="woe", bins=3), dict(encoding="onehot", bins=2)],
    ids=["numbers", "woe", "onehot"],
)
def test_the_points_table_alone_gives_every_score(client, options):
    columns = ["x", "gappy", "log(debt)", "issued", "home", "status"]
    model = LogisticRegression(client=client, **options).fit("loans", "bad", columns, where='home != "boat"')
    card, rows = model.scorecard(points=600, odds=50, pdo=20), pd.concat([STRANGERS, LOANS], ignore_index=True)
    exact = 600 + 20 * (-model.decision_function(rows) - np.log(50)) / np.log(2)
    assert_allclose(score_by_table(card, rows), exact, rtol=1e-10)
    assert_allclose(card.score(rows), exact, rtol=1e-10)
    whole = card.rounded()
    assert_array_equal(whole.score(rows), score_by_table(whole, rows, whole=True))
    assert_array_equal(whole.score(rows) % 1, 0)
    assert_allclose(whole.score(rows), exact, atol=(len(columns) + 1) / 2)


def test_a_table_has_no_line_for_a_cell_that_has_no_score_and_needs_no_pandas(client, tmp_path):
    model = LogisticRegression(impute=None, client=client).fit("loans", "bad", ["x", "status"], offset="income / 100")
    assert not model.scorecard().table.bin.str.contains("missing|infinite").any()
    model.save(tmp_path / "model.json")
    program = "import sys, larkspur; sys.modules['pandas'] = None; print(larkspur.load('model.json').scorecard())"
    printed = subprocess.check_output([sys.executable, "-c", program], cwd=tmp_path, env={"PYTHONPATH": ROOT / "python"})
    assert b"status: worst" in printed


@pytest.mark.parametrize("column", ["log(income)", "log(debt)", "100 / income"])
def test_a_few_zeros_count_as_missing(client, column):
    values = LOANS.eval(column, engine="python").replace([np.inf, -np.inf], np.nan)
    table = client.histogram("loans", column, 4)
    assert len(table) >= 4
    assert_array_equal(table["count"], [rows.sum() for rows in members(values, table)])


def test_a_few_zeros_are_filled_with_the_other_gaps(client):
    values = np.log(LOANS.debt.replace(0, np.nan))
    model = LogisticRegression(penalty=None, client=client).fit("loans", "bad", ["log(debt)"])
    fit = reference(LOANS.bad, values.fillna(values.mean()), FAMILY.Binomial())
    assert_allclose(model.summary()[["coefficient", "std_error"]].T, [fit.params, fit.bse], rtol=1e-9)
    assert model.log_likelihood("loans", "bad") == pytest.approx(fit.llf, rel=1e-9)


@pytest.mark.parametrize("column", ["fillna(log(income), 0)", "x * (income == 0)"])
def test_an_expression_that_picks_out_a_few_rows_is_named_as_the_cause(client, column):
    for call in (
        lambda: client.histogram("loans", column),
        lambda: client.woe("loans", column, "bad"),
        lambda: client.validate("loans", column, "bad"),
        lambda: Ridge(client=client).fit("loans", "bad", [column]),
    ):
        with pytest.raises(errors.TooFewRows, match="a part of the expression"):
            call()


FEW_GAPS = "(?s)missing or infinite in only a few rows.*fillna.*onehot"


@pytest.mark.parametrize("impute", ["mean", "median", 0])
def test_no_fill_picks_out_a_few_rows_of_an_expression(client, impute):
    with pytest.raises(errors.TooFewRows, match=FEW_GAPS):
        Ridge(impute=impute, client=client).fit("loans", "bad", ["log(income)"])


def test_both_remedies_for_a_few_gaps_work(client):
    assert Ridge(client=client).fit("loans", "bad", ["log(max(fillna(income, 1), 1))"]).coef_ < 0
    assert Ridge(encoding="onehot", bins=3, client=client).fit("loans", "bad", ["log(income)"]).coef_.size == 2


def test_a_fill_that_was_learned_in_another_cohort_picks_out_no_rows_either(client):
    model = LogisticRegression(impute=0, client=client).fit("loans", "bad", ["log(income)"], where="income > 30")
    for measure in (model.log_likelihood, model.validate):
        with pytest.raises(errors.TooFewRows, match=FEW_GAPS):
            measure("loans", "bad")
