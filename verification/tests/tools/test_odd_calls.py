"""Lawful calls that few analysts make: odd names, models without slopes, and models that change after their fit."""

import json
from types import SimpleNamespace

import larkspur
import numpy as np
import pandas as pd
import pytest
from larkspur import GLM, PCA, LogisticRegression, Ridge, errors
from numpy.testing import assert_allclose, assert_array_equal

from ...harness.cluster import running_cluster

SPLIT = {"north": slice(0, 2000), "south": slice(2000, 3000)}
NAMES = ["Nº", "No", "µ", "e\u0301", "a`b", "acct", "acct#2", 'say "\\n"\n', "x + z", "class", "$X", "a.b.c", "it's"]


def _loans(rows: int = 3000) -> pd.DataFrame:
    random = np.random.default_rng(1130)
    x = random.normal(size=rows)
    columns = {
        "x": x,
        "z": random.normal(size=rows),
        "y": (random.logistic(size=rows) < x - 1).astype(int),
        "fee": np.full(rows, 0.1),
        "even": np.arange(rows) % 2,
        "claims": random.poisson(np.exp(0.3 * x)),
        "status": np.where(random.logistic(size=rows) < x, "bad", "good"),
        "arrears": np.where(random.logistic(size=rows) < x, "late", "good"),
        "zip": random.choice(["00501", "01234", "1.50", "true", "2020-01-01"], rows),
        "zip=01234": random.normal(size=rows),
        "opened": (pd.Timestamp("2018") + pd.to_timedelta(random.integers(0, 2000, rows), "D")).strftime("%Y/%m/%d"),
        "closed": random.choice(["2019-01-01", "2021-01-01", "infinity"], rows),
        "due": random.choice(["0001-01-01", "2021-01-01", "9999-12-31"], rows),
    }
    gaps = random.random(rows) < 0.2
    named = {name: np.where(gaps, np.nan, random.normal(at, 1, rows)) for at, name in enumerate(NAMES)}
    grade, home = random.choice(["1.1", "1.10", "2"], rows), random.choice(["lease", "own", "rent"], rows)
    rare = (grade == "2") & (home == "rent") & (random.random(rows) < 0.95)
    heavy = np.arange(rows) == 2500
    later = {"grade": grade, "home": np.where(rare, "own", home)}
    for name, outlier, least in (("units", 100, 0.5), ("size", 30, -2), ("cost", 0, -2)):
        later[name] = np.where(heavy, outlier, random.uniform(least, 2, rows))
    later["tenure"] = np.where(x > 0, "rent", "rent\xa0")
    return pd.DataFrame(columns | named | later)


LOANS = _loans()


def _column(name: str) -> dict:
    if name in ("status", "arrears", "zip", "grade", "home", "tenure"):
        return {"name": name, "kind": "text", "levels": sorted(set(LOANS[name]))}
    return {"name": name, "kind": "date" if name in ("opened", "closed", "due") else "number"}


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    folder = tmp_path_factory.mktemp("odd")
    for site, rows in SPLIT.items():
        (folder / "data" / site).mkdir(parents=True)
        LOANS[rows].to_csv(folder / "data" / site / "loans.csv", index_label="key")
    (folder / "data" / "loans.schema.json").write_text(json.dumps({"columns": list(map(_column, LOANS))}))
    with running_cluster(folder / "run", folder / "data", rtt_ms=1) as cluster:
        yield larkspur.connect(cluster.folder)


def test_a_name_in_an_expression_is_the_column_of_just_that_name(client):
    spellings = {"Nº": "Nº", "No": "No", "µ": "loans.µ", "e\u0301": "e\u0301", "acct#2": "`acct#2`", "x + z": "`x + z`"}
    found = client.means("loans", [f"{text} + 0" for text in spellings.values()])
    assert_allclose(found.iloc[0, 1:], LOANS[list(spellings)].mean(), rtol=1e-9)


def test_no_part_of_a_filter_is_taken_for_a_comment(client):
    with pytest.raises(ValueError, match="between backticks"):
        client.count("loans", where="x > 0 and acct#2 > 6")


@pytest.mark.parametrize("given, name", [*zip(NAMES, NAMES), ("`acct#2`", "acct#2")])
def test_the_filter_that_a_hint_suggests_works_for_any_name(client, given, name):
    with pytest.raises(errors.ScriptError, match="has missing values") as raised:
        Ridge(client=client).fit("loans", given, ["x"])
    where = raised.value.hint.removeprefix('Add "').partition('" to `where`.')[0]
    found = client.means("loans", [given], where=where)
    assert found[given].item() == pytest.approx(LOANS[name].mean(), rel=1e-9)


def test_two_features_of_one_name_are_both_given(client):
    model = Ridge(client=client).fit("loans", "x", ["zip", "zip=01234"])
    assert_allclose(model.preprocess(LOANS) @ model.coef_ + model.intercept_, model.predict(LOANS), atol=1e-12)


@pytest.mark.parametrize("where", ["opened >= 2020-12-31", "2020 <= opened", "opened > 12/31/2020", "opened in (2020,)"])
def test_a_date_without_quotes_is_not_taken_for_a_number_of_days(client, where):
    with pytest.raises(ValueError, match="compare it with one in quotes"):
        client.count("loans", where=where)


def test_dates_are_read_at_home_as_at_the_sites(client):
    for where in ("opened >= '2020/12/31'", "opened >= 18262 + 365"):
        assert client.count("loans", where=where) == (LOANS.opened >= "2020/12/31").sum()
    assert client.count("loans", where="closed > '2020-01-01'") == (LOANS.closed != "2019-01-01").sum()
    model = Ridge(encoding={"closed": "onehot"}, client=client).fit("loans", "x", ["opened", "closed"])
    assert model.validate("loans", "x").rmse == pytest.approx(np.std(LOANS.x - model.predict(LOANS)), rel=1e-9)


@pytest.mark.parametrize("column", ["closed", "due"])
def test_dates_that_stand_for_never_have_bins_of_their_own(client, column):
    assert_array_equal(client.histogram("loans", column)["count"], LOANS[column].value_counts().sort_index())
    assert client.woe("loans", column, "y").table.events.sum() == LOANS.y.sum()
    assert client.describe("loans", [column])["50%"].item() == pytest.approx(18628)
    assert client.psi("loans", column, expected="even", actual="not even").psi < 0.05


def test_a_level_is_known_after_a_reader_has_guessed_its_type(client):
    model = Ridge(client=client).fit("loans", "x", ["zip"])
    guessed = {"01234": [1234], "1.50": [1.5], "true": [True], "2020-01-01": pd.to_datetime(["2020-01-01"])}
    for level, cells in guessed.items():
        assert model.predict({"zip": cells}) == model.predict({"zip": [level]}) != model.predict({"zip": ["other"]})


def test_a_masked_cell_is_missing(client):
    model = Ridge(client=client).fit("loans", "y", ["x"])
    assert_array_equal(model.predict({"x": np.ma.array([1.0, 2.0], mask=[0, 1])}), model.predict({"x": [1, np.nan]}))


def test_even_odds_count_as_a_prediction_of_the_first_class(client):
    model = LogisticRegression(penalty="l1", C=1e-6, client=client).fit("loans", "even", ["x"])
    assert_array_equal(model.predict_proba(LOANS), 0.5)
    assert model.score("loans", "even") == pytest.approx((model.predict(LOANS) == LOANS.even).mean(), rel=1e-9)


def test_a_model_whose_penalty_left_no_slope_is_validated(client):
    found = LogisticRegression(penalty="l1", C=1e-6, client=client).fit("loans", "y", ["x"]).validate("loans", "y")
    assert (found.auc_bounds, found.ks_bounds) == ((0.5, 0.5), (0, 0))


@pytest.mark.parametrize("fee", ["fee", "fee + 0 * acct"], ids=["whole", "with gaps"])
def test_a_constant_that_sums_would_round_is_a_column_like_any_other_constant(client, fee):
    for model in (Ridge(client=client), LogisticRegression(client=client)):
        alone = model.fit("loans", "y", ["x"]).decision_function(LOANS)
        assert_allclose(model.fit("loans", "y", ["x", fee]).decision_function(LOANS), alone, atol=1e-9)
    columns = ["x", "claims", fee]
    assert_allclose(PCA(1, client=client).fit("loans", columns=columns).mean_, LOANS[["x", "claims", "fee"]].mean())
    assert_allclose(client.correlation("loans", columns), LOANS[["x", "claims", "fee"]].corr(), rtol=1e-9)


def test_a_label_whose_event_is_the_other_class_is_refused(client):
    model = LogisticRegression(client=client).fit("loans", "status", ["x"])
    for measure in (model.validate, model.score, model.log_likelihood):
        with pytest.raises(ValueError, match="""give 'arrears == "good"'"""):
            measure("loans", "arrears")
    assert model.validate("loans", 'arrears == "good"').auc > 0.7


def test_a_scorecard_stays_that_of_its_fit(client):
    model = LogisticRegression(client=client).fit("loans", "y", ["x"])
    card = model.scorecard()
    points = card.score(LOANS)
    model.fit("loans", "even", ["z"])
    assert_array_equal(card.score(LOANS), points)
    assert_allclose(card.base + card.breakdown(LOANS).x, points, rtol=1e-12)


def test_a_link_that_is_set_after_a_fit_waits_for_the_next(client, tmp_path):
    model = GLM("poisson", client=client).fit("loans", "claims", ["x"])
    means = model.predict(LOANS)
    model.set_params(family="gaussian").save(tmp_path / "model")
    assert_array_equal(model.predict(LOANS), means)
    assert_array_equal(larkspur.load(tmp_path / "model").predict(LOANS), means)
    least_squares = np.polyval(np.polyfit(LOANS.x, LOANS.claims, 1), LOANS.x)
    assert_allclose(model.fit("loans", "claims", ["x"]).predict(LOANS), least_squares, atol=1e-9)


@pytest.mark.filterwarnings("ignore:edges were moved")
def test_a_model_is_saved_whatever_its_edges_were_given_as(client, tmp_path):
    model = Ridge(encoding="onehot", bins=range(-1, 2), client=client).fit("loans", "y", ["x"])
    model.set_params(bins={"pairs": range(3)}).save(tmp_path / "model")
    loaded = larkspur.load(tmp_path / "model")
    assert loaded.bins == {"pairs": [0, 1, 2]}
    assert_array_equal(loaded.predict(LOANS), model.predict(LOANS))


SPANNING = '(grade == "2") + 2 * (home == "rent")'
"""Follows from two levels that have only a few rows in common."""


@pytest.mark.parametrize("model", [LogisticRegression(penalty=None), Ridge(0), GLM("poisson")], ids=repr)
def test_columns_that_depend_on_each_other_across_a_withheld_block_are_refused(client, model):
    model.set_params(client=client)
    for columns in (["x", "grade", "home"], ["x", "grade", "home", f"{SPANNING} + z / 10"]):
        assert not model.fit("loans", "y", columns).result_.args["hessian"]
    with pytest.raises(errors.NumericallyUnstable, match="do not determine the coefficients"):
        model.fit("loans", "y", ["x", "grade", "home", SPANNING])


def test_a_row_that_outweighs_the_rest_neither_hides_nor_feigns_a_dependence(client):
    model, columns = GLM(client=client), ["size", "grade", "home"]
    assert not model.fit("loans", "cost", columns, sample_weight="units").result_.args["hessian"]
    with pytest.raises(errors.NumericallyUnstable, match="do not determine the coefficients"):
        model.fit("loans", "cost", [*columns, SPANNING], sample_weight="units")


def test_a_fit_that_fails_leaves_nothing_of_the_last(client):
    model = Ridge(client=client).fit("loans", "y", ["x"])
    with pytest.raises(ValueError, match="cannot also be among the columns"):
        model.fit("loans", "y", ["y"])
    for use in (lambda: model.transforms_, lambda: model.predict(LOANS), model.summary):
        with pytest.raises(ValueError, match="not fitted"):
            use()


@pytest.mark.parametrize(
    "column", ["x * 1e-200", "(1 + even) * 1e-200", "1e7 + even * 1e-7", "1e7 + even * 1e-7 + 0 * acct"]
)
def test_a_column_that_varies_is_not_taken_for_a_constant(client, column):
    with pytest.raises(errors.NumericallyUnstable, match="the values of"):
        GLM(client=client).fit("loans", "claims", [column])
    with pytest.raises(errors.NumericallyUnstable, match="the values of"):
        PCA(client=client).fit("loans", columns=["z", column])


def test_no_correlation_is_infinite(client):
    with pytest.raises(errors.NumericallyUnstable, match="too small to be squared"):
        client.correlation("loans", ["claims", "x * 1e-200"])


def test_a_constant_with_gaps_leaves_only_their_indicator(client):
    fee, gaps = "fee + 0 * acct", LOANS.acct.isna()
    model = GLM(missing_indicator=True, client=client).fit("loans", "x", [fee])
    assert_allclose(model.predict(LOANS), LOANS.x.groupby(gaps).transform("mean"), atol=1e-9)
    assert_allclose(PCA(1, missing_indicator=True, client=client).fit("loans", columns=[fee]).mean_, [0.1, gaps.mean()])


def test_least_squares_gives_a_constant_column_no_weight(client):
    model = Ridge(alpha=0, client=client).fit("loans", "claims", ["x", "fee"])
    slope, intercept = np.polyfit(LOANS.x, LOANS.claims, 1)
    assert_allclose([*model.coef_, model.intercept_], [slope, 0, intercept], rtol=1e-9)


def test_a_no_break_space_tells_levels_apart_at_home_as_at_the_sites(client):
    model = Ridge(alpha=0, client=client).fit("loans", "x", ["tenure"])
    assert_allclose(model.predict(LOANS), LOANS.x.groupby(LOANS.tenure).transform("mean"), atol=1e-9)


def test_ones_own_rows_may_hold_bytes_or_be_any_frame_with_names(client):
    class Table:
        """As Arrow's, which has no `keys`, and can be taken for an array."""

        column_names = ["home", "z", "x"]

        def __getitem__(self, name):
            return LOANS[name]

        def __array__(self, *_, **__):
            return LOANS[self.column_names].to_numpy()

    model = Ridge(client=client).fit("loans", "claims", ["x", "z", "home"])
    records = LOANS[Table.column_names].to_records(index=False)
    for rows in (LOANS.assign(home=LOANS.home.str.encode("utf-8")), Table(), records):
        assert_array_equal(model.predict(rows), model.predict(LOANS))


def test_a_gap_in_one_of_arrows_dictionaries_is_a_missing_cell(client):
    class Dictionary:
        type = SimpleNamespace(index_type="int8")

        def to_pylist(self):
            return ["rent", None]

        def __array__(self, *_, **__):
            return np.array(["rent", "rent"], dtype=object)

    model = Ridge(client=client).fit("loans", "claims", ["home"])
    assert_array_equal(model.predict({"home": Dictionary()}), model.predict({"home": ["rent", None]}))


def test_a_number_that_two_levels_would_give_is_refused_though_it_is_spelled_as_one(client):
    model = Ridge(client=client).fit("loans", "x", ["grade"])
    with pytest.raises(ValueError, match="could be 1.1 or 1.10"):
        model.predict({"grade": [1.10]})
    assert model.predict({"grade": [2.0]}) == model.predict({"grade": ["2"]})


@pytest.mark.parametrize("whole", [2**53 + 1, 2**63 + 1, -(2**64) - 1])
def test_a_whole_argument_is_never_rounded(client, whole):
    with pytest.raises(errors.ScriptError, match="would lose its last digits"):
        client.run('write(as.matrix($id), "id")', {"id": whole})
