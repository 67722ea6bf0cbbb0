"""The modeller's tools on odd names, many levels, heavy missingness and lenders that are unlike each other."""

import larkspur
import numpy as np
import pandas as pd
import pytest
from larkspur import LogisticRegression, errors
from numpy.testing import assert_allclose, assert_array_equal

from .awkward import LABEL
from .test_models import assert_is_the_optimum, assert_validates


@pytest.fixture(scope="module")
def frame(pooled):
    return pooled["awkward"]


def test_every_column_is_described(lenders, frame):
    described = lenders.describe("awkward")
    assert list(described.index) == list(frame)
    numbers = ["annual inc. ($)", "30-59 days late", "loan.amount", "months since arrears", "score", "rate", "policy"]
    expected = frame[numbers].describe().T[["count", "mean", "std"]]
    assert_allclose(described.loc[numbers, ["count", "mean", "std"]], expected, rtol=1e-9)
    assert described.missing["unused"] == len(frame) and "missing" in described.withheld["größe"]


def test_any_name_and_level_can_be_spelled_in_a_filter(lenders, frame):
    where = r"""`annual inc. ($)` > 4e4 and `class` in ('the "D" grade', "é, è", "E\\F", "B | C") & loan.amount < 2e4"""
    expected = (frame["annual inc. ($)"] > 4e4) & (frame["class"] != "A") & (frame["loan.amount"] < 2e4)
    assert lenders.count("awkward", where=where) == expected.sum()
    with pytest.raises(errors.ScriptError) as raised:
        larkspur.Ridge(client=lenders).fit("awkward", "annual inc. ($)", ["score"])
    assert "notna(`annual inc. ($)`)" in raised.value.hint


def test_a_model_of_all_columns_leaves_out_those_that_it_cannot_use(lenders, frame, tmp_path):
    with pytest.warns(UserWarning, match="left out of the model: 'unused'"):
        model = LogisticRegression(client=lenders).fit("awkward", LABEL)
    y = frame[LABEL].to_numpy() == 1
    p = assert_is_the_optimum(model, frame, y)
    assert_validates(model.validate("awkward", LABEL), y, p)

    model.save(tmp_path / "model.json")
    frame[:2000].to_csv(tmp_path / "own.csv")
    at_home = larkspur.load(tmp_path / "model.json").predict_proba(pd.read_csv(tmp_path / "own.csv"))
    assert_allclose(at_home[:, 1], p[:2000], rtol=1e-9)


def test_a_model_with_no_usable_column_is_an_error(lenders):
    with pytest.raises(errors.TooFewRows, match="'unused', 'policy' cannot be used"):
        LogisticRegression(encoding="woe", client=lenders).fit("awkward", LABEL, ["unused", "policy"])


def test_a_correlation_is_withheld_where_few_rows_lack_a_column(lenders, frame):
    columns = ["annual inc. ($)", "rate", "score", "größe"]
    found = lenders.correlation("awkward", columns).to_numpy()
    assert_allclose(found[:3, :3], frame[columns[:3]].corr(), rtol=1e-9)
    assert_array_equal(np.isnan(found[3]), True)
