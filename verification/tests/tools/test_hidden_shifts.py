"""Shifts that one lender's thin level would hide from a stability index."""

import larkspur
import numpy as np
import pandas as pd
import pytest
from larkspur import errors

from .books import LIBRARY, cluster_of

pytestmark = pytest.mark.filterwarnings("ignore:left out")

SIZES = {"north": 24_000, "culprit": 6000, "east": 3000}
COHORTS = {"expected": 'term == "short"', "actual": 'term == "long"'}


def _book(name, rows):
    """The culprit has 20 renters and 20 brokered loans. Renters have shifted at the smallest lender, and brokers at the largest."""
    random = np.random.default_rng(rows)
    long = random.random(rows) < 0.5
    rents = random.random(rows) < np.where(long & (name == "east"), 0.8, 0.3)
    brokered = random.random(rows) < np.where(long & (name == "north"), 0.006, 0.05)
    if name == "culprit":
        rents = brokered = np.arange(rows) < 20
    columns = {
        "term": np.where(long, "long", "short"),
        "home": np.where(rents, "rent", random.choice(["own", "other"], rows, p=[0.7, 0.3])),
        "channel": np.where(brokered, "broker", random.choice(["branch", "web"], rows, p=[0.6, 0.4])),
    }
    return pd.DataFrame(columns)


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    with cluster_of(tmp_path_factory.mktemp("shifts"), {name: _book(name, rows) for name, rows in SIZES.items()}, LIBRARY) as cluster:
        yield larkspur.connect(cluster.folder)


def test_only_the_lender_that_cannot_divide_a_bin_is_left_out(client):
    found = client.where_able().psi("loans", "home", **COHORTS)
    assert found.left_out == ["culprit"] and found.psi == client.without("culprit").psi("loans", "home", **COHORTS).psi > 0.01


def test_a_shift_of_a_few_rows_beside_a_common_level_is_not_taken_for_none(client):
    with pytest.raises(errors.TooFewRows, match="too few rows to divide it"):
        client.psi("loans", "channel", **COHORTS)
    assert client.where_able().psi("loans", "channel", **COHORTS).psi > 0.05
