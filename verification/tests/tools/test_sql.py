"""An exported query gives the model's own scores, in both engines."""

from datetime import time

import larkspur
import numpy as np
import pandas as pd
import pytest
from larkspur import GLM, LogisticRegression, Ridge
from larkspur._expressions import OPERATORS
from numpy.testing import assert_allclose, assert_array_equal

from ...harness.cluster import running_cluster
from .engines import TABLE, queried

ODD = 'it\'s "net"; -- {0} é'
ROWS = 6000
both = pytest.mark.parametrize("dialect", ["duckdb", "sqlite"])


def _loans():
    random = np.random.default_rng(1777)
    x = random.normal(size=ROWS)
    frame = pd.DataFrame(
        {
            ODD: x,
            "order": np.where(random.random(ROWS) < 0.2, 0, random.integers(-30, 90, ROWS) / 10),
            "home": random.choice(["own", "o'er", "a | b", "None", "zürich"], ROWS),
            "zip": random.choice(["00501", "7", "x1", "x2", "x3"], ROWS),
            "paid": pd.array(random.random(ROWS) < 0.5),
            "issued": pd.Timestamp("2020-01-01") + pd.to_timedelta(random.integers(0, 700, ROWS), "D"),
        }
    )
    frame = frame.mask(random.random(frame.shape) < 0.15)
    risk = x / 2 + (frame.home == "o'er") - (frame.zip == "00501") / 2
    return frame.assign(
        n=random.integers(1, 9, ROWS), m=random.integers(-3, 4, ROWS), bad=1 * (random.logistic(size=ROWS) < risk)
    )


LOANS = _loans()
STORED = [ODD, "order", "home", "zip", "paid", "issued"]
DERIVED = [
    "n / m",
    "n // m",
    "n % m",
    "order // 0.1 + 10 * (order % -0.1)",
    "(n * 2654435761 * 987654321) % 100",
    "log(order)",
    "sqrt(order) + floor(-n / 2)",
    "order ** (m / 2)",
    "fillna(m ** order, 5)",
    "min(n / m, 2) - max(order, 1)",
    "exp(-abs(n / m))",
    "fillna(log(order), 3) * notna(home)",
    'home in ("o\'er", "None") or not paid',
    'home != "own" and issued >= "2020-07-01" and paid',
    "(order < 1) + (order <= 2) + (m > 0) + isna(paid) + (m not in (1, 2))",
]
OWN = LOANS[:1500].assign(key=range(1500))
OWN.loc[:5, "home"] = ["boat", " own\t", "", "null", "OWN", "own\u00a0"]
OWN.loc[6:9, ODD] = [1e9, -1e9, 0.5, 0]


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    folder = tmp_path_factory.mktemp("sql")
    (folder / "data" / "north").mkdir(parents=True)
    LOANS.to_csv(folder / "data" / "north" / "loans.csv", index_label="key")
    with running_cluster(folder / "run", folder / "data", rtt_ms=0) as cluster:
        yield larkspur.connect(cluster.folder)


@pytest.fixture(scope="module")
def binned(client):
    return LogisticRegression(encoding="woe", client=client).fit("loans", "bad", [*STORED, "n / m"])


def assert_scores(model, rows=OWN, dialects=("duckdb", "sqlite")):
    means = model.predict_proba(rows)[:, 1] if hasattr(model, "classes_") else model.predict(rows)
    for dialect in dialects:
        found = queried(dialect, model.to_sql(TABLE, dialect=dialect, keep="key"), rows).sort_values("key")
        assert_allclose(found.score, model.decision_function(rows), rtol=1e-11, atol=1e-12)
        assert_allclose(found.prediction, means, rtol=1e-10, atol=1e-300)


@pytest.mark.filterwarnings("ignore:winsorize", "ignore:overflow")
@pytest.mark.parametrize(
    "model, label, columns, offset",
    [
        (LogisticRegression(winsorize=0.05, missing_indicator=True), "bad", STORED, None),
        (LogisticRegression(encoding="onehot", bins=3), "bad", STORED, None),
        (GLM("binomial", "probit"), "bad", [ODD], None),
        (GLM("binomial", "cloglog"), "bad", [ODD], None),
        (GLM("poisson"), "bad", ["order"], "log(n)"),
        (GLM("poisson", "sqrt"), "n", ["m"], None),
        (GLM("gamma", "inverse"), "n", ["m"], None),
    ],
)
def test_a_model(client, model, label, columns, offset):
    assert_scores(model.set_params(client=client).fit("loans", label, columns, offset=offset))


def test_a_model_of_hundreds_of_columns(tmp_path):
    rows = pd.DataFrame(np.random.default_rng(1).normal(size=(1500, 401)).round(3)).add_prefix("x")
    (tmp_path / "data" / "north").mkdir(parents=True)
    rows.to_csv(tmp_path / "data" / "north" / "loans.csv", index_label="key")
    with running_cluster(tmp_path / "run", tmp_path / "data", rtt_ms=0) as cluster:
        model = Ridge(client=larkspur.connect(cluster.folder)).fit("loans", "x0", list(rows.columns[1:]))
    assert_scores(model, rows[:20].rename_axis("key").reset_index(), ["sqlite"])


@pytest.mark.parametrize(
    "levels, kind",
    [
        ([f"2024-01-01T10:00:{second}" for second in ("00.123", "01.500", "10.000", "20")], "TIMESTAMP"),
        ([f"2024-01-01 10:00:{second}" for second in ("00.123456789", "01.5", "10.000000100", "20")], "TIMESTAMP_NS"),
        ([f"10:00:{second}" for second in ("00.123", "01.500", "10.000", "20")], "TIME"),
    ],
)
def test_levels_that_are_times_with_fractions_of_a_second(client, tmp_path, levels, kind):
    """The model is fitted on other levels, which are then renamed in its file."""
    Ridge(client=client).fit("loans", "n", ["zip"]).save(tmp_path / "zip.json")
    text = (tmp_path / "zip.json").read_text()
    for old, new in zip(["7", "x1", "x2", "x3"], levels, strict=True):
        text = text.replace(f'"{old}"', f'"{new}"')
    (tmp_path / "times.json").write_text(text)
    model, rows = larkspur.load(tmp_path / "times.json"), pd.DataFrame({"key": range(4), "zip": levels})
    expected = model.predict(rows)
    assert len(set(expected)) == len(levels)
    found = queried("duckdb", model.to_sql(TABLE, dialect="duckdb", keep="key"), rows, {"zip": kind}).sort_values("key")
    assert_allclose(found.prediction, expected, rtol=1e-10)
    typed = [time.fromisoformat(level) if kind == "TIME" else pd.Timestamp(level) for level in levels]
    assert_allclose(model.predict(rows.assign(zip=typed)), expected, rtol=1e-10)


def test_every_operator_of_a_derived_column(client):
    model = Ridge(client=client).fit("loans", "bad", DERIVED)
    assert {term.operator for one in model._encoders for term in one.variable.term.terms()} >= set(OPERATORS)
    assert_scores(model)


def test_cells_of_other_types_than_the_sites_had(binned):
    rows = OWN.assign(zip=pd.to_numeric(OWN.zip, errors="coerce"), issued=OWN.issued.dt.strftime("%Y/%m/%d"))
    rows.loc[:1, ODD] = [np.inf, -np.inf]
    assert_scores(binned, rows.assign(order=OWN.order.astype(str), paid=OWN.paid.map({True: "Yes", False: "f"})))


@both
def test_a_saved_scorecard_in_whole_points(binned, dialect, tmp_path):
    binned.save(tmp_path / "model.json")
    card = larkspur.load(tmp_path / "model.json").scorecard().rounded()
    query = card.to_sql(("main", TABLE), dialect=dialect, keep=["key"], names={"home": "Housing"})
    found = queried(dialect, query, OWN.rename(columns={"home": "Housing"})).set_index("key").sort_index()
    assert_array_equal(found.pop("score"), card.score(OWN))
    pd.testing.assert_frame_equal(found, card.breakdown(OWN).add_suffix(" points"), check_names=False)


@both
def test_a_row_that_the_model_refuses_has_no_score(client, dialect):
    model = LogisticRegression(impute=None, client=client).fit("loans", "bad", ["n"])
    found = queried(dialect, model.to_sql(TABLE, dialect=dialect), pd.DataFrame({"n": [1, np.nan]}))
    assert found.isna().to_numpy().tolist() == [[False, False], [True, True]]


def test_mistakes(binned):
    with pytest.raises(pd.errors.DatabaseError, match="no such column"):
        queried("sqlite", binned.to_sql(TABLE, dialect="sqlite"), OWN.drop(columns="home"))
    for options, message in [({"dialect": "x"}, "dialect"), ({"keep": "Score"}, "kept"), ({"names": {"zip": "HOME"}}, "apart")]:
        with pytest.raises(ValueError, match=message):
            binned.to_sql(TABLE, **options)
