"""Ordinary fits that have one answer, at sites that admit only the library."""

import io
import subprocess

import larkspur
import numpy as np
import pandas as pd
import pytest
from larkspur import LogisticRegression, errors
from numpy.testing import assert_allclose

from ..known.marks import known_issue
from .books import ANY_SCRIPT, LIBRARY, cluster_of
from .test_library import assert_matches_statsmodels

ROWS = 5000


def _loans():
    random = np.random.default_rng(2)
    loans = pd.DataFrame({"calls": random.poisson(0.7, ROWS), "weight": random.uniform(0.5, 3, ROWS).round(2)})
    # Each age is common in the north, and none in the south. Both lack five.
    row = loans.index.to_series()
    loans["age"] = (20 + row % 40).where(row < ROWS // 2, 18 + row % 62).mask(row % 500 == 0)
    return loans.assign(bad=1 * (random.logistic(size=ROWS) < 0.3 * loans.calls - 1))


LOANS = _loans()


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    books = {"north": LOANS[: ROWS // 2], "south": LOANS[ROWS // 2 :]}
    with cluster_of(tmp_path_factory.mktemp("refusals"), books, LIBRARY | {"weights": {"loans": ["weight"]}}) as cluster:
        yield larkspur.connect(cluster.folder)


def default_rates(model, rows, columns, **options):
    try:
        return model.fit("loans", "bad", columns, **options).predict_proba(rows)[:, 1]
    except errors.NumericallyUnstable as refusal:
        raise AssertionError(f"refused as unstable: {refusal.message}") from refusal


def test_weighted_bins_of_a_logarithm_that_is_often_zero_are_those_of_its_column(client):
    plain, logged = (
        default_rates(LogisticRegression(encoding="woe", client=client), LOANS, [column], sample_weight="weight")
        for column in ("calls", "log(1 + calls)")
    )
    assert_allclose(logged, plain, rtol=1e-9)


def test_a_few_missing_ages_at_each_lender_are_filled(client):
    model = LogisticRegression(penalty=None, impute="fixed", client=client).fit("loans", "bad", ["age"])
    assert_matches_statsmodels(model, LOANS)


@known_issue("C21: a fit without a Hessian refuses nearly dependent columns", symptom="refused as unstable")
def test_a_penalized_fit_takes_all_the_columns_of_a_public_table(tmp_path):
    """Greene's credit card applications, from R's package AER. Sites under approvals would have the fit leave out `expenditure`."""
    exported = subprocess.check_output(["Rscript", "-e", "write.csv(get(data(CreditCard, package='AER')), row.names=FALSE)"])
    cards = pd.read_csv(io.BytesIO(exported)).rename(columns={"card": "bad"})
    with cluster_of(tmp_path, {"north": cards[::2], "south": cards[1::2]}, ANY_SCRIPT) as cluster:
        for penalty in 1, 0.1, 0.01:
            model = LogisticRegression(C=penalty, merge_levels=True, client=larkspur.connect(cluster.folder))
            rates = default_rates(model, cards, list(cards.columns.drop("bad")))
            assert rates.mean() == pytest.approx((cards.bad == "yes").mean(), rel=1e-9)
