"""Summaries and binned statistics of public credit data, against pandas, SciPy and scikit-learn on the pooled rows."""

import larkspur
import numpy as np
import pandas as pd
import pytest
from larkspur import errors
from numpy.testing import assert_allclose, assert_array_equal
from scipy.stats import ks_2samp
from sklearn.metrics import roc_auc_score

from .credit import BAD, members
from .overhear import calls_of


def fewest(pooled, rows) -> float:
    """The fewest of these rows at any lender that has some."""
    counts = np.bincount(pooled.lender[np.asarray(rows)])
    return counts[counts > 0].min(initial=10**9)


@pytest.mark.parametrize("dataset", ["credit_data", "HMDA"])
def test_describe_gives_what_pandas_does_and_withholds_only_what_rests_on_few_rows(lenders, pooled, dataset):
    described, frame = lenders.describe(dataset), pooled[dataset]
    assert list(described.index) == list(frame)
    for name, column in frame.items():
        row = described.loc[name]
        if fewest(pooled, column.isna()) < 50:
            assert (
                np.isnan(row[["count", "missing", "mean", "std"]].to_numpy(float)).all() and "missing" in row.withheld
            )
        elif row.kind == "number":
            expected = [column.count(), column.isna().sum(), column.mean(), column.std()]
            assert_allclose(row[["count", "missing", "mean", "std"]].to_numpy(float), expected, rtol=1e-9)
        if row.kind != "number":
            assert column.mode()[0] in row.top.split(" | ")
            continue
        for extreme in ("min", "max"):
            rare = fewest(pooled, column == column.groupby(pooled.lender).transform(extreme)) < 50
            assert extreme in row.withheld if rare else row[extreme] == column.agg(extreme)
        for share in (0.25, 0.5, 0.75):
            ranks = [np.mean(column.dropna() < row[f"{share:.0%}"]), np.mean(column.dropna() <= row[f"{share:.0%}"])]
            assert ranks[0] - row.resolution - 1e-5 <= share <= ranks[1] + row.resolution + 1e-5


@pytest.mark.parametrize("column, finest", [("Price", 0.06), ("Income", 0.08), ("Assets", 1), ("Amount / Price", 0.1)])
def test_quantiles_lie_within_their_bounds(lenders, pooled, column, finest):
    shares = [0, 0.01, 0.1, 0.5, 0.9, 0.99, 1]
    found, exact = lenders.quantiles("credit_data", column, shares), pooled["credit_data"].eval(column).quantile(shares)
    assert ((found.lower <= exact) & (exact <= found.upper)).all()
    within, open_ended = found.value.between(found.lower, found.upper), np.isinf(found.upper - found.lower)
    assert (within | (open_ended & found.value.isna())).all() and within[0.5]
    assert found.resolution.max() < finest


def test_a_quantile_that_many_rows_share_is_exact(lenders, pooled):
    found = lenders.quantiles("credit_data", "Seniority", 0.5).iloc[0]
    assert (found.value, found.resolution) == (pooled["credit_data"].Seniority.median(), 0)


def test_dates_are_filtered_and_binned(lenders, pooled):
    issued = pooled["extras"].issued
    assert lenders.count("extras", where='"2019-01-01" <= issued < "2020-07-01" and late') == np.sum(
        (issued >= "2019-01-01") & (issued < "2020-07-01") & pooled["extras"].late
    )
    found = lenders.histogram("extras", "issued", 4)
    days = (issued - pd.Timestamp("1970-01-01")).dt.days
    assert_array_equal(found["count"], [rows.sum() for rows in members(days, found)])
    assert len(found) == 4 and found.index[1].startswith("(201")


@pytest.mark.parametrize("column", ["Age", "Income", "Debt", "Home", "Marital"])
def test_weights_of_evidence_are_exact_for_their_bins(lenders, pooled, column):
    frame = pooled["credit_data"]
    found, bad = lenders.woe("credit_data", column, BAD), (frame.Status == "bad").to_numpy()
    bads, goods = (
        np.array([np.sum(rows & side) for rows in members(frame[column], found.table)]) for side in (bad, ~bad)
    )
    woe = np.log(goods / goods.sum() / (bads / bads.sum()))
    assert 2 <= len(woe) <= 11
    assert_array_equal(found.table.events, bads)
    assert_allclose(found.table.woe, woe, rtol=1e-9)
    assert found.iv == pytest.approx(np.sum((goods / goods.sum() - bads / bads.sum()) * woe), rel=1e-9)


def test_a_label_may_be_text_a_boolean_or_a_condition(lenders):
    text, boolean, condition = (lenders.woe("credit_data", "Job", label) for label in ("Status", "extras.late", BAD))
    assert text.event == "good"
    assert_allclose(boolean.table.woe, condition.table.woe)
    assert_allclose(text.table.woe, -condition.table.woe)


def test_monotonic_bins_and_a_ranking_of_columns(lenders):
    found = lenders.woe("credit_data", "Amount", BAD, monotonic=True, bins=4)
    assert 2 <= len(found.table) <= 4 and found.table.event_rate.is_monotonic_increasing
    ranking = lenders.information_values("credit_data", BAD, ["Age", "Records", "Amount"], monotonic=True, bins=4)
    assert list(ranking.index) == ["Records", "Amount", "Age"] and ranking.iv["Amount"] == found.iv


@pytest.mark.parametrize("column", ["Price", "Assets", "Home"])
def test_no_two_counts_of_a_column_differ_by_a_few_rows_at_a_lender(lenders, pooled, column):
    """However the tools' counts are added and subtracted, what is left is made of the pieces that they cut together."""
    frame = pooled["credit_data"]
    labelled = [lenders.woe("credit_data", column, BAD, bins=bins).table for bins in (3, 7, 100)]
    labelled += [lenders.woe("credit_data", column, BAD, monotonic=True).table]
    labelled += [lenders.means("credit_data", BAD, by=column, bins=6)]
    plain = [lenders.histogram("credit_data", column, bins) for bins in (3, 7, 1000, [1000, 1001, 1234.5, 4000])]
    plain += [lenders.psi("credit_data", column, actual="Age < 40").table]

    def pieces(tables):
        bins = [np.argmax(members(frame[column], table), axis=0) for table in tables]
        piece = np.unique(np.column_stack(bins), axis=0, return_inverse=True)[1].ravel()
        return [piece == number for number in range(piece.max() + 1)]

    assert len(pieces(plain)) > 4 and len(pieces(labelled)) > 2
    assert min(fewest(pooled, rows) for rows in pieces(plain + labelled)) >= 50
    for status in ("bad", "good"):
        assert min(fewest(pooled, rows & (frame.Status == status)) for rows in pieces(labelled)) >= 50


def test_trying_bins_releases_no_count(lenders, pooled):
    """Beside the reported bins, the counts that were asked for on the way must also cut no small piece."""
    lenders.describe("credit_data", "Price", percentiles=[0.03, 0.5, 0.51])
    counted = calls_of(lenders, "counted", 'bins[, "lower":"upper"]')
    lenders.histogram("credit_data", "Price")
    counted += calls_of(lenders, "counted", 'bins[, "lower":"upper"]')
    price = pooled["credit_data"].Price
    edges = np.unique(np.vstack(counted))
    assert min(fewest(pooled, (price > a) & (price <= b)) for a, b in zip(edges, edges[1:])) >= 50


def test_means_by_bin_and_correlations(lenders, pooled):
    frame = pooled["credit_data"]
    found = lenders.means("credit_data", ["Amount", "Income"], by="Job")
    for column in "Amount", "Income":
        own = found.dropna(subset=column)
        assert_allclose(own[column], [frame[column][rows].mean() for rows in members(frame.Job, own)], rtol=1e-9)
    columns = ["Age", "Amount", "Income"]
    assert_allclose(
        lenders.correlation("credit_data", columns, where="notna(Income)"), frame[columns].dropna().corr(), 1e-9
    )
    assert_allclose(lenders.correlation("credit_data", columns), frame[columns].corr(), 1e-9)


def test_means_of_a_whole_cohort_are_withheld_where_they_would_count_a_few_missing_cells(lenders, pooled):
    frame, rare = pooled["credit_data"], "Age / (Age < 68)"
    assert fewest(pooled, frame.Age >= 68) < 50
    found = lenders.means("credit_data", [BAD, "Income", rare]).loc["all"]
    assert_allclose(found, [len(frame), (frame.Status == "bad").mean(), frame.Income.mean(), np.nan], rtol=1e-9)


def test_a_filter_may_name_one_site_whose_rules_still_bind(lenders, pooled):
    assert lenders.count("credit_data", where='site("lender-03")') == np.sum(pooled.lender == 3)
    with pytest.raises(errors.TooFewRows, match="lender-04 refused"):
        lenders.count("credit_data", where='site("lender-04") and Age >= 63')
    with pytest.raises(ValueError, match="did you mean 'lender-0"):
        lenders.count("credit_data", where='site("lender-3")')
    for where in ('not site("lender-01")', 'site("lender-01") or Age > 30', 'site("lender-01") & site("lender-02")'):
        with pytest.raises(ValueError, match="belongs in a filter"):
            lenders.count("credit_data", where=where)


@pytest.mark.parametrize("column, bins", [("Amount", 10), ("Job", 2)])
def test_population_stability(lenders, pooled, column, bins):
    frame = pooled["credit_data"]
    found = lenders.psi("credit_data", column, expected="Age < 35", actual="Age >= 35", bins=bins)
    young = (frame.Age < 35).to_numpy()
    before, after = (
        np.array([rows[side].mean() for rows in members(frame[column], found.table)]) for side in (young, ~young)
    )
    assert len(before) >= 3
    assert found.psi == pytest.approx(np.sum((after - before) * np.log(after / before)), rel=1e-9)


@pytest.mark.parametrize("score", ["Price", "Seniority", "Time", "Amount / Price", 'Records == "yes"'])
def test_a_column_is_validated_as_a_score(lenders, pooled, score):
    frame = pooled["credit_data"]
    found, values, bad = lenders.validate("credit_data", score, BAD), frame.eval(score) * 1, frame.Status == "bad"
    auc, ks = roc_auc_score(bad, values), ks_2samp(values[bad], values[~bad], method="asymp").statistic
    assert found.auc_bounds[0] - 1e-9 <= auc <= found.auc_bounds[1] + 1e-9
    assert found.ks_bounds[0] - 1e-9 <= ks <= found.ks_bounds[1] + 1e-9
    assert found.auc == pytest.approx(auc, abs=0.015) and found.ks == pytest.approx(ks, abs=0.03)


@pytest.mark.parametrize(
    "call, kind, message",
    [
        (lambda c: c.describe("credit"), ValueError, "did you mean 'credit_data'"),
        (lambda c: c.describe("credit_data", percentiles=[50]), ValueError, "from 0 to 1, not 50"),
        (lambda c: c.quantiles("credit_data", "Home"), ValueError, "is text"),
        (lambda c: c.histogram("credit_data", "Age", bins=0), ValueError, "bins must be a whole number"),
        (lambda c: c.woe("credit_data", "Age", "Home"), ValueError, "say which is the event"),
        (lambda c: c.woe("credit_data", "Age", "Amount"), errors.ScriptError, "labels must be 0 or 1"),
        (lambda c: c.count("credit_data", where='Home == "ownr"'), ValueError, "did you mean 'owner'"),
        (lambda c: c.count("credit_data", where="Home > 2"), ValueError, "'Home' is text"),
        (lambda c: c.count("credit_data", where="fold(5, 7)"), ValueError, "must be a condition"),
        (lambda c: c.count("credit_data", where="fold(1, 7) == 1"), ValueError, "2 or more"),
        (lambda c: c.count("extras", where='issued > "March"'), ValueError, "is not a date"),
        (lambda c: c.describe("credit_data", where="Age > 200"), errors.ScriptError, "the cohort is empty"),
        (lambda c: c.describe("credit_data", where="Age > 67"), errors.TooFewRows, "where Age > 67"),
        (lambda c: c.validate("credit_data", "Income", BAD), errors.ScriptError, "no score"),
        (lambda c: c.psi("credit_data", "Age"), ValueError, "two cohorts"),
    ],
)
def test_bad_arguments_are_explained_without_a_script(lenders, call, kind, message):
    with pytest.raises(kind, match=message) as raised:
        call(lenders)
    assert "line " not in str(raised.value)
