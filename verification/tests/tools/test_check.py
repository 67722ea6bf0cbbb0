"""`check` objects to columns that pass one by one, and are denied together."""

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


@pytest.mark.parametrize("other", ["rebate", "bureau.score"], ids=["one loan has both", "no site has opted in"])
def test_a_check_objects_to_a_fit_that_is_denied(client, other):
    assert client.check("loans", "margin", ["arrears"])
    with pytest.raises((errors.PolicyDenied, errors.CrossSiteRows)):
        larkspur.Ridge(client=client).fit("loans", "margin", ["arrears", other])
    assert [one.part for one in client.check("loans", "margin", ["arrears", other]).obstacles] == ["the columns together"]
