"""Where some rows cannot be counted, the bins that are left must still serve the call."""

import larkspur
import numpy as np
import pandas as pd
import pytest

from ..known.marks import known_issue
from .books import LIBRARY, cluster_of


def _loans(rows, first, worst):
    """The best grade and the worst lack a tenth of their incomes, and the two between them lack half."""
    random, position = np.random.default_rng(first), np.arange(rows)
    grade = np.where(position < worst, 3, position % 3)
    lacks = random.random(rows) < np.choose(grade, [0.1, 0.5, 0.5, 0.1])
    used = np.where(position % 10 < 7, 1, position // 10 % 100 / 100)
    columns = {
        "used": used,
        "term": "long",
        "grade": np.choose(grade, list("ABCD")),
        "bad": 1 * (random.random(rows) < np.choose(grade, [0.05, 0.15, 0.3, 0.5])),
        "income": np.where(lacks, np.nan, random.lognormal(10, 0.5, rows).round()),
    }
    return pd.DataFrame(columns, index=first + position)


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    books = {"north": _loans(20_000, 0, 5000), "south": _loans(10_000, 100_000, 300)}
    with cluster_of(tmp_path_factory.mktemp("coarse"), books, LIBRARY | {"fold_seeds": []}) as cluster:
        yield larkspur.connect(cluster.folder)


@known_issue("C43: means merges levels by their share of another column's gaps", symptom="the best grade joined the worst")
def test_gaps_in_one_column_do_not_pool_the_best_grade_with_the_worst(client):
    bins = client.means("loans", ["bad", "income"], by="grade").index
    assert "A | D" not in bins, "the best grade joined the worst"


@known_issue("C44: a heap at a cap can leave its bin without a mode", symptom="the median was withheld")
def test_a_column_that_is_mostly_at_its_cap_has_a_median(client):
    median = client.quantiles("loans", "used", 0.5).value.item()
    assert not np.isnan(median), "the median was withheld"
    assert median == pytest.approx(1, abs=0.03)
