"""`check` agrees with the fit about columns that pass one by one."""

import json

import larkspur
import numpy as np
import pandas as pd
import pytest
from larkspur import errors

from ...harness.cluster import running_cluster
from .books import LIBRARY, write

RANDOM, ROW = np.random.default_rng(9206), np.arange(2000)
AMOUNTS = RANDOM.lognormal(6, 0.5, (2, len(ROW))).round(2)
LOANS = pd.DataFrame({"margin": RANDOM.normal(size=len(ROW)).round(3), "arrears": AMOUNTS[0] * (ROW <= 300)})
LOANS["rebate"] = AMOUNTS[1] * (ROW >= 300) * (ROW < 600)


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    folder = tmp_path_factory.mktemp("check")
    write(folder / "data/north", LOANS)
    (folder / "data/partner").mkdir()
    pd.DataFrame({"score": RANDOM.normal(650, 50, len(ROW)).round()}).to_csv(folder / "data/partner/bureau.csv", index_label="key")
    (folder / "policy.json").write_text(json.dumps(LIBRARY | {"masked_joins_with": [], "segments": {}}))
    with running_cluster(folder / "run", folder / "data", rtt_ms=0, policy=folder / "policy.json") as cluster:
        yield larkspur.connect(cluster.folder)


def test_a_check_objects_to_a_join_that_no_site_has_opted_in_to(client):
    call = "loans", "margin", ["arrears", "bureau.score"]
    with pytest.raises(errors.CrossSiteRows):
        larkspur.Ridge(client=client).fit(*call)
    assert [one.part for one in client.check(*call).obstacles] == ["the columns together"]


def test_it_passes_two_amounts_that_share_one_loan_since_the_fit_leaves_one_out(client):
    call = "loans", "margin", ["arrears", "rebate"]
    with pytest.warns(UserWarning, match="'rebate': left out"):
        larkspur.Ridge(client=client).fit(*call)
    assert client.check(*call)
