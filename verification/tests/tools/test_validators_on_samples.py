"""Validations and searches on a weighted sample with gaps and rare levels, at three lenders that admit only the library."""

import json

import larkspur
import numpy as np
import pandas as pd
import pytest
import statsmodels.api as sm
from larkspur import GridSearchCV, LogisticRegression, Ridge, SequentialFeatureSelector
from numpy.testing import assert_allclose

from ...harness.cluster import running_cluster
from .credit import EXAMPLE
from .ranking import assert_ranks
from .test_library import POLICY

ROWS = 9000


def _loans():
    random = np.random.default_rng(1840)
    loans = pd.DataFrame({"risk": random.normal(size=ROWS), "age": random.integers(18, 70, ROWS)})
    loans["used"] = np.where(random.random(ROWS) < 0.6, 0, random.gamma(2, 1, ROWS))
    loans["months"] = np.where(random.random(ROWS) < 0.2, np.nan, random.integers(0, 120, ROWS))
    loans["home"] = random.choice(["own", "rent", "family", "boat", None], ROWS, p=[0.45, 0.4, 0.09, 0.01, 0.05])
    loans["bad"] = (random.logistic(size=ROWS) < 1.2 * loans.risk - 2).astype(int)
    loans["margin"] = 20 + 3 * loans.risk + loans.used + 2 * random.normal(size=ROWS)
    loans["stands_for"] = np.where(loans.bad, 1, 50) * random.uniform(0.8, 1.2, ROWS)
    loans["exposure"] = np.round(random.lognormal(9, 0.5, ROWS)) * (random.random(ROWS) < 0.9)
    loans["age"] = loans.age.mask(random.random(ROWS) < 0.003)
    return loans


LOANS = _loans()


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    folder = tmp_path_factory.mktemp("samples")
    EXAMPLE["deal"](LOANS, "loans", folder / "data", [45, 33, 22])
    policy = POLICY | {"segments": {}, "weights": {"loans": ["stands_for", "exposure"]}}
    (folder / "policy.json").write_text(json.dumps(policy))
    with running_cluster(folder / "run", folder / "data", rtt_ms=0, policy=folder / "policy.json") as cluster:
        yield larkspur.connect(cluster.folder)


def test_events_are_blurred_by_their_own_weight(client):
    found = client.validate("loans", "risk", "bad", sample_weight="stands_for")
    assert_ranks(found, LOANS.bad, LOANS.risk, LOANS.stands_for)
    events = LOANS[LOANS.bad == 1]
    above = [events.stands_for[events.risk > threshold].sum() for threshold in found.roc.threshold]
    assert len(above) > 4
    assert_allclose(found.roc.true_positives, above, atol=11 * events.stands_for.mean())


def test_the_unit_of_the_weights_selects_no_column(client):
    search = SequentialFeatureSelector(Ridge(0, impute="fixed", client=client), scoring="bic", refit=False)
    search.fit("loans", "margin", ["risk", "age", "used"], sample_weight="exposure")
    assert list(search.steps_.added) == ["risk", "used"]
    rows = LOANS[LOANS.exposure > 0].assign(one=1)
    fits = [sm.WLS(rows.margin, rows[["one", "risk", "used"][:count]], rows.exposure).fit() for count in (2, 3)]
    assert_allclose(np.diff(search.steps_.bic), np.diff([fit.bic for fit in fits]), rtol=1e-8)


def test_nor_does_it_for_two_classes(client):
    search = SequentialFeatureSelector(LogisticRegression(penalty=None, client=client), scoring="bic", refit=False)
    search.fit("loans", "bad", ["risk", "used"], sample_weight="exposure")
    assert list(search.steps_.added) == ["risk"]
    rows = LOANS[LOANS.exposure > 0].assign(one=1)
    fit = sm.GLM(rows.bad, rows[["one", "risk"]], sm.families.Binomial(), freq_weights=rows.exposure / rows.exposure.mean())
    assert_allclose(search.steps_.bic, fit.fit(tol=1e-13).bic_llf, rtol=1e-9)


def test_a_grid_whose_fits_end_in_any_order(client):
    """Some pairs are too rare for a Hessian, so rounding decides how many steps each fit takes."""
    columns = ["risk", "used", "months", "age", "home"]
    search = GridSearchCV(Ridge(impute="fixed", merge_levels=True, client=client), {"alpha": [0, 1000]}, cv=3, seed=7, refit=False)
    search.fit("loans", "margin", columns)
    assert search.best_params_ == {"alpha": 0} and search.best_score_ == pytest.approx(-4, rel=0.05)
