"""A book of 400 columns, of which one is named intercept, at sites that admit only the library."""

import larkspur
import numpy as np
import pandas as pd
import pytest
from numpy.testing import assert_allclose

from .books import LIBRARY, cluster_of

LOANS = pd.DataFrame(np.random.default_rng(9218).normal(size=(4000, 400)).round(3)).add_prefix("x").rename(columns={"x0": "intercept"})
LOANS["gappy"] = LOANS.x2.where(LOANS.x3 > 0)


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    with cluster_of(tmp_path_factory.mktemp("wide"), {"north": LOANS[:2000], "south": LOANS[2000:]}, LIBRARY | {"segments": {}}) as cluster:
        yield larkspur.connect(cluster.folder)


def test_all_columns_are_correlated(client):
    for names in list(LOANS)[:400], ["x2", "gappy", "x4"]:
        assert_allclose(client.correlation("loans", names), LOANS[names].corr(), rtol=0, atol=1e-12)


@pytest.mark.filterwarnings("ignore:there is no result without")
def test_a_column_named_intercept_keeps_its_coefficient(client):
    found = larkspur.leave_one_lender_out(larkspur.Ridge(alpha=0, client=client), "loans", "x1", ["intercept"])
    assert_allclose(found.coefficients.loc["(none)", ["intercept", "(intercept)"]], np.polyfit(LOANS.intercept, LOANS.x1, 1), rtol=1e-9)
