"""Missing values at sites that admit only the library: their default fill, and their bin."""

import json

import larkspur
import numpy as np
import pandas as pd
import pytest
from larkspur import LogisticRegression, Ridge, errors

from ...harness.cluster import running_cluster
from .books import LIBRARY

ROWS = 8000


def _books():
    random, row = np.random.default_rng(9400), np.arange(ROWS)
    score = random.normal(650, 60, ROWS).round()
    loans = pd.DataFrame({"insured": pd.array(random.random(ROWS) < 0.88), "joint": pd.array(random.random(ROWS) < 0.6)})
    loans["secured"] = pd.array(random.random(ROWS) < 0.3)
    loans["months"] = random.choice([36.0, 60], ROWS, p=[0.75, 0.25])
    for name in list(loans):
        loans[name] = loans[name].mask(random.random(ROWS) < np.where(row < ROWS // 2, 0.002, 0.4))
    loans["job"] = random.choice(["clerk", "manager", "teacher"], ROWS, p=[0.5, 0.4, 0.1])
    lacks = {name: random.random(ROWS) < 0.1 for name in ("job", "score")}
    risk = 1 / (1 + np.exp(2 + (np.where(lacks["score"], 560, score) - 650) / 70))
    loans["bad"] = 1 * (random.random(ROWS) < np.where(lacks["job"], 0.3, risk * np.where(loans.job == "teacher", 0.2, 1)))
    loans["job"] = loans.job.mask(lacks["job"])
    loans["term"] = np.where(row % 4 == 0, "short", "long")
    loans["income"] = random.lognormal(10, 0.4, ROWS).round(2)
    loans["fee"] = np.where((row == 0) | (row % 8 == 1), np.nan, random.gamma(3, 10, ROWS).round(2))
    return loans, pd.DataFrame({"score": np.where(lacks["score"], np.nan, score)})


LOANS, BUREAU = _books()


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    folder = tmp_path_factory.mktemp("gaps")
    for file, rows in {"north/loans": LOANS[: ROWS // 2], "south/loans": LOANS[ROWS // 2 :], "bureau/bureau": BUREAU}.items():
        (folder / "data" / file).parent.mkdir(parents=True)
        rows.to_csv(folder / "data" / f"{file}.csv", index_label="key")
    (folder / "policy.json").write_text(json.dumps(LIBRARY))
    with running_cluster(folder / "run", folder / "data", rtt_ms=0, policy=folder / "policy.json") as cluster:
        yield larkspur.connect(cluster.folder)
        assert cluster.failed_audits() == {}


@pytest.mark.parametrize(("column", "common"), [("insured", 1), ("joint", 1), ("months", 36)])
def test_the_rarer_of_two_values_is_no_default_fill(client, column, common):
    with pytest.raises(errors.TooFewRows, match=f"gaps of '{column}' cannot be filled with {common}:"):
        LogisticRegression(client=client).fit("loans", "bad", [column])


def test_the_commoner_is(client):
    with pytest.warns(UserWarning, match="gaps of 'secured' are filled with"):
        model = LogisticRegression(client=client).fit("loans", "bad", ["secured"])
    assert model.preprocess({"secured": [np.nan]}).secured.item() == 0


@pytest.mark.filterwarnings("ignore:levels of 'job' were merged")
@pytest.mark.parametrize(("dataset", "values"), [("bureau", BUREAU.score), ("loans", LOANS.job)])
def test_gaps_keep_their_bin_when_the_last_other_has_too_few_defaults(client, dataset, values):
    table = client.woe(dataset, values.name, "loans.bad").table
    assert len(table) > 2
    assert table.loc["(missing)", ["count", "events"]].tolist() == [values.isna().sum(), LOANS.bad[values.isna()].sum()]


def test_a_models_own_fill_is_not_summed_over_a_segment_with_one_gap(client):
    model = Ridge(client=client).fit("loans", "income", ["fee"])
    assert np.isfinite(model.validate("loans", "income").rmse)
    with pytest.warns(UserWarning, match="exact measures are withheld: some lender lacks 'fee'"):
        assert np.isnan(model.validate("loans", "income", where='term == "short"').rmse)
