"""Drawn cells, of every kind that the import takes, are scored by `larkspur score`, by `predict` and by the SQL export."""

import csv
import json
from subprocess import CalledProcessError

import larkspur
import numpy as np
import pandas as pd
import pytest
from larkspur import Ridge
from larkspur._coding import _days_of
from numpy.testing import assert_allclose, assert_array_equal

from ...harness.command import larkspur as command
from .books import ANY_SCRIPT, cluster_of
from .engines import TABLE, queried

RANDOM, ROWS = np.random.default_rng(9203), 3000
FIRST = pd.Timestamp("2023-01-01")
LEVELS = ["car", "home", "Crédit", "7"]
GAPS = ["", "NA", "null", "\\N", "?", "NaT"]
KINDS = {"due": "date", "rate": "number", "paid": "boolean", "purpose": "text"}
WRITTEN = {
    "due": ["31/01/2023", "31.01.2023", "31-Jan-2023", "2023-01", "20230131", "2023-1-31", "05/01/23", "2023-01-31 1:30 PM", "2023-01-31 10:00:00 UTC"],
    "rate": ["1,012.50", "1 012.5", "(68)", "68-", "−3"],
}
"""As people write them. Python and SQL may refuse these."""


def drawn_date():
    """The model's edges are at midnight, so many lie just beside one."""
    day = f"{FIRST + pd.Timedelta(days=int(RANDOM.integers(-5, 25))):%Y-%m-%d}".replace("-", RANDOM.choice(["-", "/"]))
    clock = RANDOM.choice(["00:00", "00:00:00", "00:00:00.0004", "00:00:00.000001", "00:00:00.0000009", "23:59:59.9999999", "12:30:15.25"])
    far = ["infinity", "-infinity", "Infinity", " inf ", "0001-01-01", "1600-02-29 06:00", "9999-12-31", "9999-12-31 23:59:59.9999999"]
    zone = RANDOM.choice(["", "", "Z", "+02:00", "-0530", "+01"]) * (len(clock) > 5)
    return RANDOM.choice([day, f"{day}{RANDOM.choice([' ', 'T'])}{clock}{zone}", RANDOM.choice(far), RANDOM.choice(GAPS)], p=[0.2, 0.5, 0.2, 0.1])


def drawn_number():
    edge = RANDOM.integers(0, 12) / 10
    near = [repr(float(one)) for one in (edge, np.nextafter(edge, 9), np.nextafter(edge, -9), RANDOM.normal() * 10.0 ** RANDOM.integers(-30, 30))]
    return RANDOM.choice([*near, RANDOM.choice(["inf", "-Infinity", "-0.0", "+.5", "1E0", "9007199254740993", "1e308", "5e-324", *GAPS])])


APPLICANTS = pd.DataFrame(
    {
        "due": [drawn_date() for _ in range(ROWS)],
        "rate": [drawn_number() for _ in range(ROWS)],
        "paid": RANDOM.choice(["true", "FALSE", "1", "0", "yes", "N", " t", *GAPS], ROWS),
        "purpose": RANDOM.choice([*LEVELS, " car ", "Cre\u0301dit", "boat", "", "NA"], ROWS),
    }
)
PEOPLES = pd.DataFrame([{"due": "2023-01-05", "rate": "0.5", "paid": "1", "purpose": "car", name: cell} for name in WRITTEN for cell in WRITTEN[name]])


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder, random = tmp_path_factory.mktemp("drawn"), np.random.default_rng(1)
    loans = pd.DataFrame({"due": FIRST + pd.to_timedelta(random.integers(0, 20, ROWS), "D"), "rate": random.integers(1, 11, ROWS) / 10})
    loans = loans.assign(paid=pd.array(random.random(ROWS) < 0.5), purpose=random.choice(LEVELS, ROWS))
    loans = loans.mask(random.random(loans.shape) < 0.1).assign(margin=random.normal(size=ROWS))
    columns = [{"name": name, "kind": kind} | ({"levels": ["boat", *LEVELS]} if kind == "text" else {}) for name, kind in KINDS.items()]
    (site := folder / "data/north").mkdir(parents=True)
    for name, rows in {"applicants": APPLICANTS, "peoples": PEOPLES}.items():
        rows.to_csv(site / f"{name}.csv", index_label="key", quoting=csv.QUOTE_ALL)
        (site / f"{name}.schema.json").write_text(json.dumps({"columns": columns}))
        (site / f"{name}.format.json").write_text('{"dates": "day-first", "decimal": ".", "first_year": 1950}')
    with cluster_of(folder, {"north": loans}, ANY_SCRIPT) as cluster:
        yield cluster


@pytest.fixture(scope="module", params=[{"encoding": "onehot"}, {"winsorize": 0.1, "missing_indicator": True}], ids=["bins", "clipped"])
def model(cluster, request):
    return Ridge(client=larkspur.connect(cluster.folder), **request.param).fit("loans", "margin", list(KINDS))


def at_the_site(cluster, model, dataset, folder):
    model.save(folder / "model.json")
    command("score", cluster.folder / "nodes/north/config.json", folder / "model.json", dataset, "--out", folder / "scores.csv")
    return pd.read_csv(folder / "scores.csv", float_precision="round_trip").sort_values("key").prediction.to_numpy()


def in_sql(model, dialect, rows):
    return queried(dialect, model.to_sql(TABLE, dialect=dialect, keep="key"), rows.assign(key=range(len(rows)))).sort_values("key").score.astype(float)


def test_all_three_agree(cluster, model, tmp_path):
    scores = at_the_site(cluster, model, "applicants", tmp_path)
    assert np.isfinite(scores).all() and len(set(scores)) > 100
    assert_allclose(model.predict(APPLICANTS), scores, rtol=0, atol=1e-12)
    for dialect in "duckdb", "sqlite":
        differs = ~np.isclose(in_sql(model, dialect, APPLICANTS), scores, rtol=0, atol=1e-12)
        assert APPLICANTS[differs].empty, dialect


def test_a_cell_as_people_write_it_is_scored_alike_or_refused(cluster, model, tmp_path):
    def by(scorer, row):
        try:
            return scorer(row).item()
        except (ValueError, CalledProcessError):
            return np.nan

    scorers = [model.predict, lambda row: in_sql(model, "sqlite", row), lambda row: in_sql(model, "duckdb", row)]
    for at, score in enumerate(at_the_site(cluster, model, "peoples", tmp_path)):
        found = [by(scorer, PEOPLES[at : at + 1]) for scorer in scorers[: 2 + (model.winsorize is None)]]
        assert not any(abs(one - score) > 1e-12 for one in found), (PEOPLES.iloc[at], found, score)


def test_parquets_endless_dates_are_endless(model):
    rest = {"rate": [0.5] * 3, "paid": [True] * 3, "purpose": ["car"] * 3}
    scores = model.predict(rest | {"due": ["infinity", "-infinity", None]})
    for unit, most in ("D", 2**31 - 1), ("s", (2**31 - 1) * 86_400), ("us", 2**63 - 1):
        assert_array_equal(model.predict(rest | {"due": np.array([most, -most, "NaT"], f"datetime64[{unit}]")}), scores)


def test_whole_numbers_that_numpy_cannot_take_are_read_one_by_one(model):
    class Int128Series:
        """As that of Polars."""

        dtype = "Int128"

        def __array__(self, *_, **__):
            raise RuntimeError("not implemented")

        def to_list(self):
            return [1, None, 2**100]

    rest = {"due": ["2023-01-05"] * 3, "paid": [True] * 3, "purpose": ["car"] * 3}
    assert_array_equal(model.predict(rest | {"rate": Int128Series()}), model.predict(rest | {"rate": [1.0, np.nan, 2.0**100]}))


def test_the_last_date_of_pandas_is_a_date():
    assert_allclose(_days_of(pd.Series([pd.Timestamp.max]).to_numpy()), [106_752], atol=0.01)
