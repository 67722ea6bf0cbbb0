"""A lender's defaults change, and are summed with a bureau's columns. The tests share one cluster, and run in order."""

from contextlib import suppress

import larkspur
import numpy as np
import pandas as pd
import pytest
from larkspur import errors

from ...harness.cluster import running_cluster
from ..known.marks import known_issue
from .real_keys import BUREAU, left_join, loans_of, write, write_policy

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")

LOANS = {lender: loans_of(lender, 4000) for lender in ("north", "south")}
THEIRS = BUREAU[["borrower", "s0", "s1"]]
GOOD = left_join({"north": LOANS["north"]}, THEIRS).query("bad == 0")
KNOWN = GOOD.dropna().iloc[0]
MATURED = LOANS["north"].assign(bad=LOANS["north"].bad | LOANS["north"].key.isin([KNOWN.key, *GOOD[GOOD.s1.isna()].key[:200]]))


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("months")
    for lender, loans in LOANS.items():
        write(folder / "data" / lender, loans=loans)
    write(folder / "data" / "credit", bureau=THEIRS)
    policy = write_policy(folder / "policy.json", outcomes={"loans": ["bad"]}, dealers=["*"])
    with running_cluster(folder / "run", folder / "data", rtt_ms=0, policy=policy, dealers=1) as cluster:
        yield cluster


def sum_over_defaults(client) -> float:
    """From the slope of a fit of one column, whose gaps have its mean."""
    model = larkspur.Ridge(alpha=0, client=client).fit("loans", "bad", ["bureau.s1"])
    return model.coef_[0] * left_join(LOANS, THEIRS).s1.pipe(lambda known: ((known - known.mean()) ** 2).sum())


@known_issue("J9: matured and departed rows are not counted with a partner's", "one person's value")
def test_defaults_that_the_bureau_does_not_know_hide_nobody(cluster, tmp_path):
    client = larkspur.connect(cluster.folder)
    before = after = sum_over_defaults(client)
    assert "whole book: serving" in cluster.command("publish", "north", write(tmp_path / "next", loans=MATURED.astype({"bad": int}))).stdout
    with suppress(errors.TooFewRows):
        after = sum_over_defaults(client)
    assert after - before + left_join(LOANS, THEIRS).s1.mean() != pytest.approx(KNOWN.s1, abs=1e-6), "two fits differ by one person's value"


@known_issue("K73: a month's few early defaults are counted by themselves with a partner's rows", "refused after a month")
def test_a_joined_model_is_validated_after_two_new_loans_have_defaulted(cluster, tmp_path):
    model = larkspur.LogisticRegression(client=larkspur.connect(cluster.folder)).fit("loans", "bad", ["amount", "bureau.s1"])
    arrived = loans_of("south", 600, first=4000, among=slice(20_000, 30_000)).assign(bad=1 * (np.arange(600) < 2))
    month = write(tmp_path / "next", loans=pd.concat([LOANS["south"][300:], arrived]))
    assert "whole book: serving" in cluster.command("publish", "--allow-dropped-rows", "south", month).stdout
    found = None
    with suppress(errors.TooFewRows):
        found = model.validate("loans", "bad")
    assert found is not None, "refused after a month"
