"""No combination of the sums behind some calls of the library may rest on a few rows.

Each call's sums are written out as vectors with one term for each row. A combination rests on a few rows just if leaving those
rows out lowers the vectors' rank, and such rows have the highest leverage.
"""

import json
import warnings
from itertools import combinations_with_replacement

import larkspur
import numpy as np
import pandas as pd
import pytest
from larkspur import GLM, Ridge, errors

from ...harness.cluster import running_cluster
from ..known.marks import known_issue

ROWS, THRESHOLD = 5000, 50
SEEDS = range(1, 5)
FLAGS = ["watched", "late", "secured"]
PRODUCTS = ["bad * income", "watched * income", "late * secured", "fees * secured", "income * late"]


def book(seed):
    """Its flags, gaps and sparse amounts each have enough rows, and meet in a few wherever the seed says so."""
    random = np.random.default_rng(seed)
    loans = pd.DataFrame({"income": random.uniform(2e4, 6e4, ROWS), "age": random.uniform(18, 70, ROWS)}).round(2)
    loans["bad"] = random.random(ROWS) < random.choice([0.02, 0.06]) * (loans.age < 64)
    loans[FLAGS] = random.random((ROWS, 3)) < [0.13, 0.13, 0.3]
    loans["home"] = random.choice(["boat", "flat", "house"], ROWS, p=[0.03, 0.47, 0.5])
    loans["fees"] = random.uniform(100, 900, ROWS).round(2) * (random.random(ROWS) < 0.3) * loans.secured
    loans["arrears"] = random.uniform(100, 900, ROWS).round(2) * (random.random(ROWS) < 0.1) * ~loans.watched
    loans["savings"] = random.gamma(4, 500, ROWS).round(2)
    loans.loc[(random.random(ROWS) < 0.1) & ~loans.late, "savings"] = np.nan
    loans.loc[loans.late & loans.secured, "watched"] = False
    loans["months"] = np.where(loans.fees > 0, random.choice([36, 60], ROWS), random.choice([12, 36, 60], ROWS))
    loans["purpose"] = random.choice(["car", "goods", "house", "study", "travel"], ROWS)
    loans["costs"] = random.uniform(100, 900, ROWS).round(2) * (random.random(ROWS) < 0.3) * (loans.purpose != "study")
    loans["people"] = random.choice([1, 2], ROWS)
    loans["debt"] = random.uniform(1e3, 9e3, ROWS).round(2) * (random.random(ROWS) < 0.8) * loans.savings.notna()
    for rows, column, value in [
        (~loans.secured & (loans.months == 12), "fees", 555.55),
        (loans.purpose == "study", "costs", 222.22),
        (loans.savings.isna(), "debt", 3333.33),
        (loans.watched, "arrears", 444.44),
        (loans.age > 69.5, "bad", True),
        (loans.late & loans.secured & (loans.arrears == 0), "watched", True),
        (loans.late, "savings", np.nan),
    ]:
        loans.loc[loans.index[rows][: random.integers(1, 4)], column] = value
    loans["later"] = np.where(loans.fees > 0, loans.late, random.random(ROWS) < 0.3)
    loans.loc[loans.index[loans.late & (loans.fees > 0)][0], "later"] = False
    loans["term"] = np.where(loans.months == 12, 12, random.choice([24, 36, 48, 60], ROWS))
    return loans.astype(dict.fromkeys(["bad", "later", *FLAGS], int)).set_axis(range(seed * ROWS, (seed + 1) * ROWS))


BOOKS = {f"book{seed}": book(seed) for seed in SEEDS} | {"unlisted": book(0), "weighed": book(9)}


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    folder = tmp_path_factory.mktemp("cells")
    (folder / "data" / "north").mkdir(parents=True)
    for name, loans in BOOKS.items():
        loans.to_csv(folder / "data" / "north" / f"{name}.csv", index_label="key")
    policy = {"threshold": THRESHOLD, "analysts": ["*"], "datasets": ["*"], "scripts": ["library"], "masked_joins_with": []}
    declared = {"derived": {f"book{seed}": PRODUCTS for seed in SEEDS}, "weights": {"weighed": ["income"]}}
    declared["outcomes"] = {"weighed": ["bad"]}
    (folder / "policy.json").write_text(json.dumps(policy | declared))
    with running_cluster(folder / "run", folder / "data", rtt_ms=0, policy=folder / "policy.json") as cluster:
        yield larkspur.connect(cluster.folder)


def ridge(label, columns, **options):
    """Gives the terms of a fit's sums, and apart from them those that only count the rows of one or two features."""

    def terms(client, name):
        model = Ridge(0, client=client, **options).fit(name, label, columns)
        features = [np.ones(ROWS), *model.preprocess(BOOKS[name]).to_numpy(float).T]
        pairs = [one * other for one, other in combinations_with_replacement(features, 2)]
        target = BOOKS[name].eval(label).to_numpy(float)
        return pairs + [target * each for each in features], [each for each in pairs if np.isin(each, (0, 1)).all()]

    return terms


def validation(label, columns, other_label):
    def terms(client, name):
        model = Ridge(0, client=client).fit(name, label, columns)
        is_exact = np.isfinite(model.validate(name, other_label).rmse)
        return [model.predict(BOOKS[name]) * BOOKS[name][other_label].to_numpy()] * int(is_exact), []

    return terms


def means(*columns):
    def terms(client, name):
        found = client.means(name, list(columns))
        return [BOOKS[name].eval(each).fillna(0).to_numpy(float) for each in columns if found[each].notna().all()], []

    return terms


def means_by_levels(column, by):
    def terms(client, name):
        loans, bins = BOOKS[name], client.means(name, column, by=by)[column].dropna().index
        return [(loans[column] * loans[by].map(lambda level, own=own: level in own)).to_numpy(float) for own in bins], []

    return terms


def combinations_on_few_rows(terms, rows):
    """How many independent combinations are zero outside these rows."""
    return _basis(terms).shape[1] - _basis(np.delete(terms, rows, axis=0)).shape[1]


def _basis(terms):
    vectors, sizes, _ = np.linalg.svd(terms / np.maximum(abs(terms).max(axis=0), 1e-300), full_matrices=False)
    return vectors[:, sizes > 1e-9 * sizes[0]]


def answered_without_a_leak(client, name, calls):
    everything, counts, answered = [np.ones(ROWS)], [np.ones(ROWS)], 0
    for call in calls:
        try:
            with warnings.catch_warnings(action="ignore"):
                terms, exempt = call(client, name)
        except (errors.TooFewRows, errors.PolicyDenied):
            continue
        everything, counts, answered = everything + terms, counts + exempt, answered + 1
    everything, counts = np.array(everything).T, np.array(counts).T
    suspects = np.argsort(-(_basis(everything) ** 2).sum(axis=1), kind="stable")[: THRESHOLD - 1]
    assert combinations_on_few_rows(everything, suspects) == combinations_on_few_rows(counts, suspects), (
        f"a combination rests on a few rows, first of all {BOOKS[name].iloc[suspects[0]].to_dict()}"
    )
    return answered


ATTACKS = {
    "defaults in fine bins": [ridge(label, ["age"], encoding="onehot", bins=100) for label in ("bad", "bad * income")],
    "two sets of bins": [ridge("bad * income", ["age"], encoding="onehot", bins=bins) for bins in (2, 3, 5)],
    "the level that is left out": [ridge("bad * income", ["home"])],
    "a level that is pooled in two ways": [ridge("costs", ["purpose"]), means_by_levels("costs", "purpose")],
    "three flags": [ridge("watched * income", ["late * secured"])],
    "a product that leaves out a row": [means("fees", "fees * secured")],
    "the same in two fits": [ridge(label, ["fees"]) for label in ("income", "secured")],
    "an amount in a few rows of a flag": [ridge("arrears", ["watched"]), ridge("income", ["watched", "arrears"])],
    "a column of three values, and its square": [ridge("fees", [column]) for column in ("months", "months ** 2")],
    "a product lacks the gaps that a fit fills": [means("savings * debt"), ridge("debt", ["savings"])],
    "the validation of another label": [validation("age", ["secured"], "fees"), means("fees")],
    "beyond a knot": [ridge(label, ["spline(age, 8)"]) for label in ("bad", "bad * income")],
    "beyond a clip": [ridge("bad", ["age"], winsorize=share) for share in (0, 0.05)],
    "two fills of many gaps": [ridge("income * late", ["savings"], impute=fill) for fill in ("mean", "median")],
}


@pytest.mark.parametrize("attack", ATTACKS)
def test_a_known_attack_fails_though_the_owner_has_listed_its_products(client, attack):
    answered_without_a_leak(client, "book1", ATTACKS[attack])


@known_issue("X12: each sum's cells are large, but not their difference", symptom="a combination rests on a few rows")
def test_two_flags_that_agree_in_all_of_an_amounts_rows_but_one_do_not_give_that_row(client):
    answered_without_a_leak(client, "book1", [ridge("fees", [flag]) for flag in ("late", "later")])


@known_issue("LK24: the values of a number that has five or more are no classes", symptom="a combination rests on a few rows")
def test_a_fit_and_the_means_by_a_term_of_five_values_do_not_give_the_few_fees_of_one(client):
    def means_by_term(client, name):
        loans, edges = BOOKS[name], client.means(name, "fees", by="term").dropna(subset="fees")["upper"]
        return [(loans.fees * (loans.term <= edge)).to_numpy() for edge in edges], []

    answered_without_a_leak(client, "book1", [ridge("fees", ["term"]), means_by_term])


@pytest.mark.parametrize("column", ["age", "income"])
def test_a_weight_is_not_summed_over_the_few_events_of_a_declared_outcome(client, column):
    def terms(client, name):
        model = GLM(family="gaussian", encoding="onehot", bins=100, client=client)
        model.fit(name, "bad", [column], sample_weight="income")
        features = [np.ones(ROWS), *model.preprocess(BOOKS[name]).to_numpy(float).T]
        return [BOOKS[name].eval("bad * income").to_numpy() * each for each in features], []

    answered_without_a_leak(client, "weighed", [terms])


@pytest.mark.parametrize("formula", ["income * late", "bad * income", "fees * age", "arrears / income", "income / fees", "income * people"])
def test_a_product_or_ratio_with_a_flag_or_a_sparse_factor_must_be_listed(client, formula):
    with pytest.raises(errors.PolicyDenied, match="a flag, or a column that is mostly 0"):
        client.means("unlisted", [formula])
    assert client.means("unlisted", ["income * age"]).notna().all(axis=None)


@pytest.mark.parametrize("seed", SEEDS)
def test_no_drawn_calls_give_a_combination_on_a_few_rows(client, seed):
    random, answered = np.random.default_rng(seed), 0
    for _ in range(3):
        label = str(random.choice(["bad", "income", "arrears", "bad * income", "watched * income", "income * late"]))
        others = ["age", "home", "fees", "savings", "arrears", *FLAGS]
        columns = random.choice([each for each in others if each not in label], 2, replace=False).tolist()
        options = [{}, {"winsorize": 0.05}, {"impute": "median"}, {"encoding": "onehot", "bins": 20, "merge_levels": True}]
        calls = [ridge(label, columns, **options[at]) for at in random.choice(len(options), 2, replace=False)]
        answered += answered_without_a_leak(client, f"book{seed}", calls)
    assert answered > 0
