"""The same cells go through a site's reader, through Python and through both SQL engines, and get the same scores."""

import csv
import datetime
import json
import unicodedata
from subprocess import CalledProcessError

import larkspur
import numpy as np
import pandas as pd
import pytest
from larkspur import Ridge
from numpy.testing import assert_allclose, assert_array_equal

from ...harness.command import ROOT
from ...harness.command import larkspur as command
from .books import ANY_SCRIPT, cluster_of
from .engines import TABLE, queried

SITES_TABLE = ROOT / "ingest/src/main/resources/org/larkspur/ingest/cells.json"
WORDS = json.loads(SITES_TABLE.read_text())
LEVELS = ["car", "small business", "Crédit Général", "Việt", "서울", "7", "None"]
GAPS = [spelled for mark in WORDS["missing"] for spelled in (mark, mark.upper(), f" {mark} ")]
OTHER_GAPS = GAPS + WORDS["missing_unless_text"]
CELLS = {
    "purpose": [
        *GAPS,
        *(unicodedata.normalize(form, level) for level in LEVELS for form in ("NFC", "NFD")),
        *(f"{space}small{space}{space} business{space}" for space in WORDS["spaces"]),
        *(f"{mark}small {mark} busi{mark}ness" for mark in WORDS["invisible"][1:]),
        *["Cre\u0301dit Général", "Viê\u0323t", "7.0", "\u00a0", "NA\u200b"],
    ],
    "paid": [*OTHER_GAPS, *WORDS["yes"], *map(str.upper, WORDS["no"]), "TRUE", "false", "1", "0.0"],
    "rate": [*OTHER_GAPS, "0.8", " .7\t", "+3e-1", "\u20031"],
    "issued": [
        *OTHER_GAPS,
        *["2023-01-31", "2023/01/31", "2023-01-31 00:30", "2023-01-31T00:30:00.25"],
        *(f"2023-01-31{t}00:30:00{zone}" for t in "T " for zone in ("Z", "+02", "+02:00", "-0530", ".5-11:00")),
    ],
}
GUESSED = {
    "records": ["yes", "no"],
    "sex": ["F", "M"],
    "opens": ["9:00", "17:30", "never"],
    "intake": ["2021/01/01", *"ABCDEGH"],
    "home": ["own", "rent"],
    "closed": ["2021-01-01T00:00:00Z", *"ABCDEGH"],
}
both = pytest.mark.parametrize("dialect", ["duckdb", "sqlite"])


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    random, rows = np.random.default_rng(2204), 4000
    loans = pd.DataFrame({"purpose": random.choice(LEVELS, rows), "paid": pd.array(random.random(rows) < 0.5)})
    loans["rate"] = random.integers(1, 11, rows) / 10
    loans["issued"] = pd.Timestamp("2023-01-01") + pd.to_timedelta(random.integers(0, 60, rows), "D")
    loans = loans.mask(random.random(loans.shape) < 0.1).assign(margin=random.normal(size=rows))
    loans["branch"] = random.choice(["1", "20", "0.5", "2023-01-31", *"ABCDEFGH"], rows)
    for name, levels in GUESSED.items():
        loans[name] = random.choice(levels, rows)
    loans["late"] = random.integers(0, 500, rows)
    folder = tmp_path_factory.mktemp("cells")
    (folder / "data/north").mkdir(parents=True)
    (folder / "data/north/loans.format.json").write_text('{"units": {"late": "elapsed days"}}')
    with cluster_of(folder, {"north": loans}, ANY_SCRIPT) as cluster:
        yield larkspur.connect(cluster.folder)


def fitted(client, column, **options):
    return Ridge(client=client, **options).fit("loans", "margin", [column])


def in_sql(model, dialect, cells, kind=None):
    [column] = model.feature_names_in_
    rows = pd.DataFrame({"key": range(len(cells)), column: cells})
    query = model.to_sql(TABLE, dialect=dialect, keep="key")
    return queried(dialect, query, rows, kind and {column: kind}).sort_values("key").score.astype(float)


def as_a_site_reads(folder, column, cells):
    """Each cell in its plainest form. A pooled run has the sites' reader, and may write rows."""
    (folder / "data/north").mkdir(parents=True)
    pd.DataFrame({column.name: cells}).to_csv(folder / "data/north/loans.csv", index_label="key", quoting=csv.QUOTE_ALL)
    schema = {"name": column.name, "kind": column.kind} | ({"levels": column.levels} if column.levels else {})
    (folder / "data/north/loans.schema.json").write_text(json.dumps({"columns": [schema]}))
    (folder / "rows.dml").write_text('x = read("loans")[, 1]\nwrite(replace(target=x, pattern=NaN, replacement=-1), "x")')
    command("run", "--pooled", folder / "data", folder / "rows.dml", "-o", folder)
    plain = {"text": lambda code: column.levels[int(code) - 1], "date": lambda days: pd.Timestamp(round(days * 864e5), unit="ms")}
    return [None if code < 0 else plain.get(column.kind, float)(code) for code in np.loadtxt(folder / "x.csv")]


def test_the_client_ships_the_sites_table():
    assert (ROOT / "python/larkspur/cells.json").read_text() == SITES_TABLE.read_text()


@pytest.mark.parametrize("name", CELLS)
def test_every_spelling_is_read_alike(client, name, tmp_path):
    model, cells = fitted(client, name), CELLS[name]
    scores = model.predict({name: as_a_site_reads(tmp_path, client.datasets()["loans"].schema[name], cells)})
    assert len(set(scores)) > 2
    assert_allclose(model.predict({name: cells}), scores, rtol=0, atol=1e-12)
    for dialect in "duckdb", "sqlite":
        assert_allclose(in_sql(model, dialect, cells), scores, rtol=0, atol=1e-12, err_msg=dialect)


@both
def test_padding_with_zero_bytes_is_no_part_of_a_level(client, dialect):
    model = fitted(client, "purpose")
    for scores in model.predict({"purpose": ["car\0\0"]}), in_sql(model, dialect, ["car\0\0"]):
        assert_allclose(scores, model.predict({"purpose": ["car"]}))


def test_a_32_bit_number_on_an_edge_stays_in_its_bin(client):
    model, rates = fitted(client, "rate", encoding="onehot"), np.append(np.arange(1, 11) / 10, np.nan)
    narrow, scores = rates.astype(np.float32), model.predict({"rate": rates})
    for cells in narrow, [*narrow[:-1], np.nan], pd.Series(narrow, dtype="Float32"), np.ma.masked_invalid(narrow):
        assert_array_equal(model.predict({"rate": cells}), scores)
    assert_array_equal(model.predict(narrow[:, None]), scores)
    for kind in "FLOAT", "DECIMAL(38, 18)":
        assert_allclose(in_sql(model, "duckdb", rates, kind), scores, rtol=1e-12)


@pytest.mark.parametrize("encoding", [{}, {"encoding": "onehot"}])
def test_one_of_16_bits_is_read_as_it_is_stored(client, encoding):
    model, halves = fitted(client, "rate", **encoding), np.append(np.arange(1, 11) / 10, np.nan).astype(np.float16)
    scores = model.predict({"rate": halves.astype(float)})
    for cells in halves, [*halves[:-1], np.nan]:
        assert_array_equal(model.predict({"rate": cells}), scores)
    assert_allclose(in_sql(model, "duckdb", halves.astype(float), "FLOAT"), scores, rtol=1e-12)


def test_a_duration_is_read_in_days(client):
    model, days = fitted(client, "late"), [400, -1.25, 0, np.nan]
    scores, elapsed = model.predict({"late": days}), pd.Series(pd.to_timedelta(days, "D"))
    ticks = elapsed.to_numpy("timedelta64[ns]")
    forms = [elapsed, list(elapsed), ticks.astype("timedelta64[s]"), np.array(list(ticks), dtype=object)]
    for cells in *forms, np.ma.masked_where(np.isnan(days), ticks):
        assert_array_equal(model.predict({"late": cells}), scores)
    assert_allclose(in_sql(model, "duckdb", ["400 days", "-30 hours", "0 days", None], "INTERVAL"), scores, rtol=1e-12)


def test_a_duration_is_refused_where_the_lenders_have_plain_numbers(client):
    model = fitted(client, "rate")
    with pytest.raises(ValueError, match="'rate' holds durations"):
        model.predict({"rate": pd.Series(pd.to_timedelta([400], "D"))})
    with pytest.raises(CalledProcessError):
        in_sql(model, "duckdb", ["400 days"], "INTERVAL")


@both
def test_a_durations_ticks_are_not_scored_as_days(client, dialect):
    """DuckDB reads Arrow's durations from Parquet as ticks, and pandas writes them so to SQLite."""
    model, ticks = fitted(client, "late"), [pd.Timedelta(days=400).value, 86_400, 0]
    assert in_sql(model, dialect, ticks, "BIGINT").isna().all()
    scores = model.predict({"late": [400, np.nan]})
    assert_allclose(in_sql(model, dialect, [400.0, np.nan]), scores, rtol=1e-12)
    assert_allclose(in_sql(model, dialect, [None], "BIGINT"), scores[1:], rtol=1e-12)


def test_days_may_be_a_type_of_integer_that_holds_no_ticks(client):
    model = fitted(client, "late")
    assert_allclose(in_sql(model, "duckdb", [400], "INTEGER"), model.predict({"late": [400]}), rtol=1e-12)


def test_a_period_is_read_as_its_first_day(client):
    model = fitted(client, "issued")
    assert model.predict({"issued": pd.Series([pd.Period("2023-02")])}) == model.predict({"issued": ["2023-02-01"]})


@pytest.mark.parametrize(
    ("name", "kind", "cells", "levels"),
    [
        ("branch", "DECIMAL(38, 10)", ["1", "20", "0.5"], ["1", "20", "0.5"]),
        ("branch", "TIMESTAMP", ["2023-01-31"], ["2023-01-31"]),
        ("purpose", "BLOB", [r"Cr\xC3\xA9dit G\xC3\xA9n\xC3\xA9ral", "car"], ["Crédit Général", "car"]),
    ],
)
def test_a_level_may_be_stored_as_another_type_than_text(client, name, kind, cells, levels):
    model = fitted(client, name)
    assert_allclose(in_sql(model, "duckdb", cells, kind), model.predict({name: levels}), rtol=0, atol=1e-12)


@pytest.mark.parametrize(
    ("name", "kind", "cells"),
    [
        ("records", "BOOLEAN", [True, False]),
        ("sex", "BOOLEAN", [False]),
        ("opens", "TIME", [datetime.time(9), datetime.time(17, 30)]),
        ("closed", "TIMESTAMPTZ", [datetime.datetime(2021, 1, 1, tzinfo=datetime.UTC)]),
        ("intake", "DATE", [datetime.date(2021, 1, 1)]),
    ],
)
def test_a_level_is_found_after_a_reader_has_guessed_its_type(client, name, kind, cells):
    model = fitted(client, name)
    scores = model.predict({name: GUESSED[name][: len(cells)]})
    assert_array_equal(model.predict({name: cells}), scores)
    assert_allclose(in_sql(model, "duckdb", cells, kind), scores, rtol=0, atol=1e-12)


def test_nat_stays_a_gap_in_a_model_of_the_first_format(client, tmp_path):
    fitted(client, "purpose", missing_indicator=True).save(tmp_path / "model.json")
    saved = json.loads((tmp_path / "model.json").read_text())
    (tmp_path / "model.json").write_text(json.dumps(saved | {"format": 1}))
    larkspur.load(tmp_path / "model.json").save(tmp_path / "again.json")
    model = larkspur.load(tmp_path / "again.json")
    gap, unseen = model.predict({"purpose": [None, "boat"]})
    assert gap != unseen
    for scores in model.predict({"purpose": ["NAT"]}), in_sql(model, "sqlite", ["NAT"]):
        assert_allclose(scores, [gap], rtol=0, atol=1e-12)


def test_a_flag_that_is_held_as_a_number_finds_its_level(client):
    model = fitted(client, "records")
    scores = model.predict({"records": ["yes", "no", None]})
    assert_array_equal(model.predict({"records": [1.0, 0.0, np.nan]}), scores)
    assert_allclose(in_sql(model, "sqlite", [True, False]), scores[:2], rtol=0, atol=1e-12)


def test_the_zone_of_a_session_moves_no_time(client):
    model, times = fitted(client, "issued"), pd.date_range("2023-03-20", periods=12, tz="America/New_York")
    scores = model.predict({"issued": times.tz_convert("UTC").tz_localize(None)})
    assert_allclose(model.predict({"issued": pd.Series(times)}), scores, rtol=0, atol=1e-12)
    assert_allclose(in_sql(model, "duckdb", times, "TIMESTAMPTZ"), scores, rtol=0, atol=1e-12)


@pytest.mark.parametrize(
    ("dialect", "name", "cells"),
    [
        ("duckdb", "paid", ["maybe", "2"]),
        ("duckdb", "home", [26, 1]),
        ("sqlite", "home", [26, 1]),
        ("duckdb", "sex", [2, 1]),
        ("sqlite", "paid", [2, -1]),
        ("sqlite", "rate", ["high", "0,8"]),
        ("sqlite", "issued", ["soon", "now", "12:30", "19388", "2023-02-31", "01/02/2023"]),
    ],
)
def test_a_cell_that_cannot_be_read_is_not_taken_for_a_gap(client, dialect, name, cells):
    model = fitted(client, name)
    assert in_sql(model, dialect, cells).isna().all()
    for cell in cells:
        with pytest.raises(ValueError, match=f"the column '{name}' holds"):
            model.predict({name: [cell]})
