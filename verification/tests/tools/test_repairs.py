"""A fit gives up what would form a cell of a few rows, says so, and is then exact."""

import larkspur
import numpy as np
import pandas as pd
import pytest
from larkspur import PCA, LogisticRegression, Ridge, errors
from numpy.testing import assert_allclose

from .books import LIBRARY, cluster_of
from .test_library import assert_matches_statsmodels

ROWS = 8000


def _loans():
    """Each thin cell is planted: `few` marks three of the north's defaults."""
    random, north = np.random.default_rng(9410), np.arange(ROWS) < ROWS // 2
    bad = random.random(ROWS) < 0.25
    few = np.isin(np.arange(ROWS), np.flatnonzero(bad)[:3])

    def thin(share):
        return np.where(north & bad, few, random.random(ROWS) < share)

    loans = pd.DataFrame({"bad": 1 * bad, "income": random.lognormal(10, 0.4, ROWS).round(2)})
    loans["home"] = np.where(thin(0.15), "tent", random.choice(["flat", "house"], ROWS))
    loans["staff"] = 1 * thin(0.2)
    loans["debt"] = np.where(thin(0.15), np.nan, random.uniform(0, 1000, ROWS).round(2))
    loans["age"] = np.where(thin(1 / 3), random.uniform(50, 70, ROWS), random.uniform(10, 50, ROWS)).round(3)
    loans["card"] = 1 * (random.random(ROWS) < 0.3)
    has_fee = np.where(north & (loans.card == 1), np.cumsum(loans.card) <= 3, random.random(ROWS) < 0.3)
    loans["fee"] = has_fee * random.uniform(10, 90, ROWS).round(2)
    loans["arrears"] = (random.random(ROWS) < 0.08) * random.uniform(100, 900, ROWS).round(2)
    loans["calls"] = np.where(loans.debt.isna(), np.nan, random.integers(0, 16, ROWS))
    loans["toll"] = np.where(north & (loans.home == "tent"), few, random.random(ROWS) < 0.3) * random.uniform(1, 9, ROWS).round(2)
    gaps = np.where(bad, few | np.isin(np.arange(ROWS), np.flatnonzero(bad)[-3:]), random.random(ROWS) < 0.1)
    loans["score"] = np.where(gaps, np.nan, random.normal(np.where(north, 620, 680), 30).round(1))
    loans["weight"] = random.uniform(1, 2, ROWS).round(2)
    return loans


LOANS = _loans()


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    books = {"north": LOANS[: ROWS // 2], "south": LOANS[ROWS // 2 :]}
    with cluster_of(tmp_path_factory.mktemp("repairs"), books, LIBRARY | {"segments": {}, "weights": {"loans": ["weight"]}}) as cluster:
        yield larkspur.connect(cluster.folder)


def logit(client, columns, **options):
    with pytest.warns(UserWarning, match="the model was changed"):
        model = LogisticRegression(penalty=None, client=client, **options).fit("loans", "bad", columns)
    assert_matches_statsmodels(model, LOANS)
    return model


def test_a_thin_level_joins_the_first_and_a_thin_flag_is_left_out(client, tmp_path):
    model = logit(client, ["income", "home", "staff"])
    assert model.repairs_ == {"home": ["bins merged"], "staff": ["left out"]}
    assert model.transforms_["home"].endswith("flat | tent; house") and list(model.feature_names_in_) == ["income", "home"]
    model.save(tmp_path / "model.json")
    assert larkspur.load(tmp_path / "model.json").repairs_ == model.repairs_


def test_thin_gaps_take_the_certified_fill_and_lose_their_indicator(client):
    model = logit(client, ["debt"], missing_indicator=True)
    assert model.repairs_ == {"debt": ["gaps filled with 500", "no missing indicator"]}


def test_but_not_beside_bins_of_one_value(client):
    assert logit(client, ["income", "calls"]).repairs_ == {"calls": ["left out"]}


def test_nor_where_each_lender_needs_its_own(client):
    assert logit(client, ["income", "score"]).repairs_ == {"score": ["left out"]}


def test_nor_in_place_of_a_mean_that_was_asked_for(client):
    assert logit(client, ["income", "debt"], impute="mean").repairs_ == {"debt": ["left out"]}


def test_a_splines_thin_knots_move_to_rounder_edges_while_there_are_any(client):
    moved = logit(client, ["spline(age, 3)"])
    assert moved.repairs_["spline(age, 3)[3]"] == ["knot moved"] and len(moved.feature_names_) == 3
    fewer = logit(client, ["spline(age, 8)"])
    assert any(change.endswith("removed") for own in fewer.repairs_.values() for change in own)
    assert_allclose(np.diff(fewer.preprocess({"age": [10.0, 70]}).sum(axis=1)), 60)


def test_a_thin_tail_is_neither_clipped_nor_a_bin(client):
    clipped = logit(client, ["age"], winsorize=0.2)
    assert clipped.preprocess({"age": [70.0]}).age.item() == 70
    binned = logit(client, ["age"], encoding="onehot", bins=[30, 50])
    assert list(binned.feature_names_) == ["age=(30, inf)"]


def test_the_edges_of_a_weighted_fit_move_too(client):
    model = Ridge(encoding="onehot", bins=[29], client=client)
    with pytest.warns(UserWarning, match="'age': edges moved"):
        model.fit("loans", "bad", ["age"], sample_weight="weight")
    assert model.repairs_ == {"age": ["edges moved"]} and list(model.feature_names_) == ["age=(30, inf)"]


@pytest.mark.parametrize("columns", [["card", "fee"], ["fee", "card"]])
def test_of_two_columns_that_share_a_few_rows_the_later_goes(client, columns):
    with pytest.warns(UserWarning, match="the model was changed"):
        models = [Ridge(client=client).fit("loans", "income", columns), PCA(1, client=client).fit("loans", columns=["income", *columns])]
    assert [model.repairs_ for model in models] == [{columns[1]: ["left out"]}] * 2


def test_the_folds_of_a_cross_validation_are_repaired_too(client):
    with pytest.warns(UserWarning, match="'staff': left out"):
        found = larkspur.cross_validate(LogisticRegression(client=client), "loans", "bad", ["income", "staff"], cv=3)
    assert [model.repairs_ for model in found.estimators] == [{"staff": ["left out"]}] * 3


def test_a_fit_with_no_column_left_is_refused(client):
    with pytest.raises(errors.TooFewRows, match="no column is left to fit, since 'staff'"):
        LogisticRegression(client=client).fit("loans", "bad", ["staff"])


def test_the_means_of_a_sparse_amount_get_wider_bins(client):
    table = client.means("loans", "arrears", by="income", bins=20)
    bins = pd.cut(LOANS.income, [-np.inf, *table.upper])
    assert 1 < len(table) < 10
    assert_allclose(table.arrears, LOANS.groupby(bins).arrears.mean(), rtol=1e-9)


def test_but_no_pool_of_levels_that_a_fit_would_not_make(client):
    assert client.means("loans", "toll", by="home").toll.isna().all()
