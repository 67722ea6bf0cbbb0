"""A lender's old months move on to January's rows, and its last one waits, pooled with 30 new loans that no job may set apart."""

import json
from datetime import date

import larkspur
import numpy as np
import pandas as pd
import pytest

from ...harness.cluster import running_cluster
from .books import LIBRARY, write

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")

DECEMBER, JANUARY = date(2024, 12, 31), date(2025, 1, 31)
RANDOM = np.random.default_rng(8900)
MONTHS = np.repeat([0, 1, 2, 3], [8000, 8000, 8000, 30])
RATES = RANDOM.uniform(2, 20, len(MONTHS))
LOANS = pd.DataFrame({"month": MONTHS, "rate": RATES, "bad": 1 * (RANDOM.random(len(MONTHS)) < RATES / 50)})
BOOKS = {DECEMBER: LOANS[MONTHS < 3], JANUARY: LOANS[(MONTHS == 3) | (RANDOM.random(len(MONTHS)) > 0.2)]}


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    folder = tmp_path_factory.mktemp("dated")
    write(folder / "data" / "north", BOOKS[DECEMBER])
    policy = LIBRARY | {"segments": {"loans": {"month": [1, 2, 3, 4]}}, "outcomes": {"loans": ["bad"]}}
    (folder / "policy.json").write_text(json.dumps(policy))
    with running_cluster(folder / "run", folder / "data", rtt_ms=0, policy=folder / "policy.json", as_of=DECEMBER) as cluster:
        model = larkspur.LogisticRegression(client=larkspur.connect(cluster.folder)).fit("loans", "bad", ["rate"])
        cluster.command("publish", "--allow-dropped-rows", "--as-of", JANUARY, "north", write(folder / "january", BOOKS[JANUARY]))
        yield model


def test_the_last_line_has_no_loans_of_a_later_month(model):
    found = model.monitor("loans", "bad", baseline="month < 1", by="month")
    dates = found.attrs["dates"]
    assert dates["1", "rows"] == {"north": JANUARY}
    assert found.rows["2"] == (BOOKS[dates["2", "rows"]["north"]].month == 2).sum()
    assert found.default_rate["2"] == pytest.approx(BOOKS[dates["2", "default_rate"]["north"]].query("month == 2").bad.mean(), rel=1e-9)


def test_cutoffs_date_each_segment(model):
    found = model.cutoffs("loans", "bad", by="month")
    assert found.attrs["as_of"] == {"north": "2024-12-31"}
    assert found.attrs["as_of_each"] == {"before 1": {"north": "2025-01-31"}, "1": {"north": "2025-01-31"}, "2": {"north": "2024-12-31"}}
