"""Where some rows cannot be counted, the bins that are left must still serve the call."""

import ast
import re

import larkspur
import numpy as np
import pandas as pd
import pytest
from larkspur import LogisticRegression, errors
from numpy.testing import assert_allclose, assert_array_equal

from .books import LIBRARY, cluster_of
from .credit import members

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")

GRADES = "ABCDEFG"
LONG, SHORT = 'term == "long"', 'term == "short"'


def _loans(rows, first, worst):
    """The best tier and the worst lack a tenth of their incomes, and the two between them lack half."""
    random, position = np.random.default_rng(first), np.arange(rows)
    tier = np.where(position < worst, 3, position % 3)
    grade = random.choice(7, rows, p=[0.2, 0.28, 0.24, 0.13, 0.08, 0.045, 0.025])
    long = random.random(rows) < 0.5

    def drawn(share):
        return random.random(rows) < share

    def coded(codes, shares, values):
        return np.choose(random.choice(len(codes) + 1, rows, p=[*shares, 1 - sum(shares)]), [*codes, values])

    columns = {
        "used": np.where(position % 10 < 7, 1, position // 10 % 100 / 100),
        "term": np.where(long, "long", "short"),
        "tier": np.choose(tier, list("ABCD")),
        "grade": np.choose(grade, list(GRADES)),
        "region": np.where(position < (400 if first == 0 else 80), "west", random.choice(["east", "south"], rows, p=[0.7, 0.3])),
        "bad": 1 * drawn(np.choose(tier, [0.05, 0.15, 0.3, 0.5])),
        "late": 1 * drawn(0.02 + 0.02 * grade),
        "income": np.where(drawn(np.choose(tier, [0.1, 0.5, 0.5, 0.1])), np.nan, random.lognormal(10, 0.5, rows).round()),
        "rent": np.where(drawn(0.04), np.nan, random.lognormal(7, 0.5, rows).round()),
        "debt": random.gamma(3, 1000, rows).round(2),
        "score": coded([-9, -8, -7], [0.08] * 3, random.normal(680, 50, rows).round()),
        "months": coded([997, 9999], [0.014, 0.1], random.integers(0, 61, rows)),
        "drift": (random.normal(size=rows) + 0.6 * long).round(2),
        "home": random.choice(["boat", "flat", "house"], rows, p=[0.004, 0.496, 0.5]),
    }
    return pd.DataFrame(columns, index=first + position)


BOOKS = {"north": _loans(20_000, 0, 5000), "south": _loans(10_000, 100_000, 300)}
LOANS = pd.concat(BOOKS.values())


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    with cluster_of(tmp_path_factory.mktemp("coarse"), BOOKS, LIBRARY | {"fold_seeds": []}) as cluster:
        yield larkspur.connect(cluster.folder)


def test_gaps_in_one_column_do_not_pool_the_best_grade_with_the_worst(client):
    with pytest.warns(UserWarning, match="different bins of 'tier'"):
        table = client.means("loans", ["bad", "income"], by="tier")
    assert list(table.index) == ["A", "B", "C", "C | D", "D"]
    assert list(table.bad.dropna().index) == ["A", "B", "C", "D"]
    assert list(table.income.dropna().index) == ["A", "B", "C | D"]


@pytest.mark.parametrize("by", ["grade", "debt"])
def test_each_column_has_its_own_bins_of_neighbours_and_exact_means(client, by):
    columns = ["late", "rent", "income", "drift"]
    table = client.means("loans", columns, by=by)
    for column in columns:
        own = table.dropna(subset=column)
        rows = members(LOANS[by], own)
        assert len(own) > 2 and list(own.index) == list(client.means("loans", column, by=by).index)
        assert_array_equal(own["count"], np.sum(rows, axis=1))
        assert_allclose(own[column], [LOANS[column][some].mean() for some in rows], rtol=1e-9)
        if by == "grade":
            assert " | ".join(own.index) == " | ".join(GRADES)


def test_a_level_that_is_thin_in_a_segment_joins_its_neighbour_and_not_the_largest(client):
    assert list(client.means("loans", "debt", by="region", where=LONG).index) == ["east", "south | west"]


def test_a_cohort_has_no_bin_for_a_level_that_only_other_segments_have(client):
    assert list(client.histogram("loans", "term", where=LONG).index) == ["long"]
    assert list(client.means("loans", "debt", by="term", where=LONG).index) == ["long"]


@pytest.mark.parametrize(
    "column, label, by", [("income", "isna(income)", "tier"), ("rent", "isna(rent)", "grade"), ("late", "late", "grade")]
)
def test_a_mean_and_a_weight_of_evidence_count_the_same_rows_in_the_same_bins(client, column, label, by):
    bins = list(client.means("loans", column, by=by).index)
    assert list(client.woe("loans", by, label).table.index) == bins == list(client.means("loans", label, by=by).index)


@pytest.mark.parametrize(
    "column, edges", [("score", [-9, -8, -7]), ("score", [-8.5, 400]), ("months", [30, 996, 998]), ("months", [99, 9998])]
)
def test_an_edge_in_an_empty_stretch_moves_no_row(client, column, edges):
    group = np.searchsorted(edges, LOANS[column])
    for table in (
        client.histogram("loans", column, edges),
        client.means("loans", "debt", by=column, bins=edges),
        client.psi("loans", column, actual=LONG, bins=edges).table.rename(columns={"expected_count": "count"}),
    ):
        assert_array_equal(table["count"], np.bincount(group))


@pytest.mark.parametrize("encoding", ["woe", "onehot"])
def test_a_fit_keeps_a_special_code_apart_from_real_values(client, encoding):
    edges = [-9, -8, -7]
    with pytest.warns(UserWarning, match="edges were moved .*: -7 to 0$"):
        model = LogisticRegression(encoding=encoding, bins=edges, client=client).fit("loans", "bad", ["score"])
    assert len(set(model.decision_function({"score": [-9, -8, -7, 500]}))) == 4


def stability(client, column, bins):
    """Checks the counts and the index against the pooled rows."""
    found = client.psi("loans", column, expected=SHORT, actual=LONG, bins=bins)
    rows = members(LOANS[column], found.table)
    counts = np.array([[np.sum(some & (LOANS.term == term)) for some in rows] for term in ("short", "long")])
    before, after = counts / counts.sum(axis=1, keepdims=True)
    assert_array_equal(found.table[["expected_count", "actual_count"]].T, counts)
    assert found.psi == pytest.approx(np.sum((after - before) * np.log(after / before)), rel=1e-9)
    return found.table


@pytest.mark.parametrize("column, most", [("debt", 5), ("drift", 10), ("score", 10), ("rent", 20)])
def test_no_bin_of_an_index_has_twice_its_share_of_a_cohort(client, column, most):
    table = stability(client, column, most)
    assert table.upper.count() == most and table[["expected", "actual"]].to_numpy().max() <= 2 / most


@pytest.mark.parametrize("column", ["home", "used"])
def test_a_few_rows_beside_a_common_value_do_not_stop_an_index(client, column):
    assert stability(client, column, 10).expected.max() > 0.4


def test_an_index_has_the_edges_that_were_given(client):
    table = stability(client, "score", [-100, -7.5, -3, 650, 700, 1000])
    assert list(table.upper) == [-7.5, -3, 650, 700, np.inf]


def test_an_edge_within_a_narrow_bin_moves_to_its_end_with_a_warning(client):
    with pytest.warns(UserWarning, match="edges were moved .*: 3141.59 to"):
        edges = stability(client, "debt", [2000, 3141.59]).upper[:-1]
    assert edges.iloc[0] == 2000 and np.mean(LOANS.debt <= edges.iloc[1]) == pytest.approx(np.mean(LOANS.debt <= 3141.59), abs=0.03)


@pytest.mark.parametrize("column, bins, said", [("used", [0.5, 0.985], "at 0.985"), ("debt", 200, "of a cohort")])
def test_bins_that_an_index_cannot_have_are_refused_with_edges_that_pass(client, column, bins, said):
    with pytest.raises(errors.TooFewRows, match=said) as refusal:
        stability(client, column, bins)
    offered = ast.literal_eval(re.search(r"bins=(\[.*\])", refusal.value.hint)[1])
    assert list(stability(client, column, offered).upper[:-1]) == offered


def test_a_column_that_is_mostly_at_its_cap_has_a_median(client):
    assert client.quantiles("loans", "used", 0.5).value.item() == 1
