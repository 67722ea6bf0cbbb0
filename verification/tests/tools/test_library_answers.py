"""Lawful answers of the library must not differ by one borrower, and ordinary work on the same rows must complete."""

import json
from contextlib import suppress
from itertools import combinations, pairwise

import larkspur
import numpy as np
import pandas as pd
import pytest
from larkspur import LogisticRegression, Ridge, errors
from numpy.testing import assert_allclose, assert_array_equal

from ...harness.cluster import running_cluster
from ..known.marks import known_issue
from .credit import members
from .test_library import POLICY, assert_matches_statsmodels

ROWS = 9000
SITES = ("north", "south", "west")


def _loans():
    random = np.random.default_rng(1665)
    loans = pd.DataFrame({"income": np.round(random.lognormal(10.5, 0.5, ROWS)), "debt": random.gamma(3, 1000, ROWS)})
    loans["bad"] = (random.logistic(size=ROWS) < loans.debt / 5000 - 1).astype(int)
    loans["age"] = random.integers(18, 70, ROWS)
    loans["late"], loans["enquiries"] = random.integers(0, 3, ROWS), random.poisson(1, ROWS)
    loans["term"] = random.choice(["long", "short"], ROWS)
    loans["months"] = np.where(loans.term == "long", 40, 10) + 20 * random.random(ROWS)
    loans["home"] = random.choice(["own", "rent", "boat"], ROWS, p=[0.5, 0.45, 0.05])
    loans["arrears"] = random.gamma(9, 50, ROWS) * (random.random(ROWS) < 0.08) * (loans.home != "boat")
    loans["savings"] = np.where(random.random(ROWS) < 0.3, 0, random.gamma(2, 500, ROWS))
    loans["cards"], loans["records"] = random.integers(0, 2, ROWS), random.poisson(0.14, ROWS)
    loans["limit"], loans["trend"] = random.gamma(9, 500, ROWS), random.normal(size=ROWS)
    # The first borrower alone was late three times, has two cards, no limit and no months, and is in arrears on a boat.
    loans.loc[0, ["late", "cards", "limit", "months", "home", "arrears"]] = [3, 2, 0, np.nan, "boat", 500]
    loans["assets"] = np.where(loans.index >= 10, loans.savings[::-1], np.nan)
    return loans


LOANS = _loans()
STATEMENTS = pd.DataFrame({"name": np.repeat(["Ann Lee", "Bo Chen"], 60), "spent": np.arange(120) * 37 % 101 + 500})

# Of the larger half of these loans, only the largest has defaulted.
TAILS = LOANS[["debt"]].assign(bad=LOANS.bad * (LOANS.debt < LOANS.debt.median()) | (LOANS.debt == LOANS.debt.max()))


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("answers")
    for number, site in enumerate(SITES):
        (folder / "data" / site).mkdir(parents=True)
        LOANS[3000 * number :][:3000].to_csv(folder / "data" / site / "loans.csv", index_label="key")
    STATEMENTS.to_csv(folder / "data" / "north" / "statements.csv", index_label="key")
    TAILS.to_csv(folder / "data" / "north" / "tails.csv", index_label="key")
    (folder / "policy.json").write_text(json.dumps(POLICY))
    with running_cluster(folder / "run", folder / "data", rtt_ms=0, policy=folder / "policy.json") as cluster:
        yield cluster


@pytest.fixture(scope="module")
def client(cluster):
    return larkspur.connect(cluster.folder)


def call(cluster, procedure, **args):
    return cluster.run(f"library:{procedure}", {"data": "loans"} | args, timeout=120)


def test_the_bins_of_similar_models_tell_no_default(cluster):
    args = {"columns": "debt", "label": "bad"}
    prepared = call(cluster, "prepare", **args).job["id"]
    edges = []
    for alpha in 0, 1e7, 2e7, 3e7, 4e7, 5e7:
        fit = call(cluster, "ridge", model=f"job:{prepared}", alpha=alpha, **args)
        slope, intercept = fit.outputs["coefficients"][:, 0]
        table = call(cluster, "validate", model=f"job:{fit.job['id']}", **args).outputs["bins 0"]
        upper, rows, events = np.split(table, 2)[0][:-1, 1:4].T
        ranks = np.searchsorted(np.sort(LOANS.debt), (upper - intercept) / slope)
        edges += zip(ranks, rows.cumsum(), events.cumsum(), strict=True)
    assert_array_equal(call(cluster, "validate", model=f"job:{fit.job['id']}", **args).outputs["bins 0"], table)

    labels = LOANS.sort_values("debt").bad.to_numpy()
    steps = [(low[0], np.subtract(high, low)[1:]) for low, high in pairwise(sorted(edges)) if high[0] - low[0] == 1]
    assert len(steps) >= 10
    assert sum(step.tolist() == [1, labels[rank]] for rank, step in steps) < len(steps) / 2
    assert len(set(edges)) == len({rank for rank, _, _ in edges}), "the same rows must get the same noise"
    assert max(abs(events - labels[:rank].sum()) for rank, _, events in edges) <= 11


def test_only_the_library_is_told_the_secret(client):
    with pytest.raises(errors.ScriptError, match="data_secret"):
        client.explain("#@ data: dataset\nstop($data_secret)", {"data": "loans"})


@pytest.mark.parametrize(
    "formulas",
    [
        ["debt", "log(debt)", "log(1 + debt)", "sqrt(debt)", "debt ** 2"],
        ["age", "log(age)", "sqrt(age)"],
        ["savings", "log(savings)", "log(1 + savings)"],
        ["debt / income", "income / debt"],
        ["savings / income", "income / savings"],
    ],
)
def test_formulas_that_order_the_rows_alike_have_the_same_bins(client, formulas):
    order = np.argsort(LOANS.eval(formulas[0]).to_numpy())
    cuts = set()
    for formula in formulas:
        table = client.woe("loans", formula, "bad", bins=100).table
        rows = np.array(members(LOANS.eval(formula).replace([-np.inf, np.inf], np.nan), table))
        assert len(table) > 8
        assert_allclose(table.event_rate, [LOANS.bad[own].mean() for own in rows], rtol=1e-12)
        cuts |= set(rows[:, order].argmax(axis=1))
    assert np.diff(sorted(cuts)).min() >= 50


def test_the_few_rows_that_a_curve_lacks_stay_in_their_bin(client):
    for formulas in ["months / income", "income / months"], ["limit", "log(limit)"]:
        one, other = (client.woe("loans", formula, "bad", bins=100).table for formula in formulas)
        assert len(one) > 8 and sorted(one.event_rate) == sorted(other.event_rate)
    model = LogisticRegression(penalty=None, encoding="woe", client=client)
    assert_matches_statsmodels(model.fit("loans", "bad", ["income / months", "log(limit)", "log(savings)"]), LOANS)
    with pytest.warns(UserWarning, match="zeros and gaps"):
        client.woe("loans", "log(assets)", "bad")
    with pytest.raises(errors.TooFewRows, match="negative values"):
        client.woe("loans", "trend ** 2", "bad")


def test_the_infinities_of_a_logarithm_join_its_lowest_bin(cluster):
    bins = np.split(call(cluster, "woe", columns="log(savings)", label="bad").outputs["bins"], 2)[0][:-1]
    assert_array_equal(bins[:, 3].cumsum(), [(LOANS.savings <= np.exp(upper)).sum() for upper in bins[:, 1]])


@known_issue("K31: the rules count rows, and not people", symptom="her own mean was released")
def test_no_mean_is_of_one_borrowers_many_rows(client):
    with suppress(errors.TooFewRows, errors.PolicyDenied):
        found = client.means("statements", "spent", by="name").spent
        assert not np.isclose(found, STATEMENTS.spent[:60].mean(), rtol=1e-9).any(), "her own mean was released"


@known_issue("K33: a mean less a histogram leaves the sum of a few rare values", symptom="the one row's value follows")
def test_a_histogram_and_a_mean_do_not_give_a_rare_value(client):
    counts, mean = client.histogram("loans", "late")["count"], client.describe("loans", ["late"])["mean"].item()
    left_over = mean * ROWS - counts @ np.arange(len(counts))
    assert left_over != pytest.approx(LOANS.late.max() - 2), "the one row's value follows"


def test_no_two_fits_differ_by_the_one_default_beyond_a_clip(client):
    with suppress(errors.TooFewRows):
        plain, clipped = (Ridge(0, winsorize=share, client=client).fit("tails", "bad", ["debt"]) for share in (0, 0.02))
        assert plain.coef_ == clipped.coef_, "both fits were answered"


def test_no_bin_is_one_value_but_for_a_few_rows(client):
    means = client.means("loans", "income", by="late")
    assert_allclose(means.income, LOANS.income.groupby(LOANS.late > 0).mean(), rtol=1e-9)
    assert len(client.woe("loans", "late", "bad").table) == 2
    model = Ridge(0, encoding="onehot", client=client)
    with pytest.raises(errors.TooFewRows, match="'1' and '2' of 'late' cannot be kept apart"):
        model.fit("loans", "income", ["late"])
    assert len(model.set_params(merge_levels=True).fit("loans", "income", ["late"]).coef_) == 1
    assert len(client.without("north").means("loans", "income", by="late")) == 3
    with pytest.warns(UserWarning, match="only one bin"):
        assert len(client.means("loans", "income", by="cards")) == 1
    assert len(client.means("loans", "income", by="records")) == 2


@pytest.mark.parametrize(
    ("procedure", "args", "rule"),
    [
        ("pca_eigen", {"columns": "income, late ^ 2"}, "RARE_VALUE"),
        ("pca_eigen", {"columns": "income, sqrt(enquiries)"}, "RARE_VALUE"),
        ("correlation", {"columns": "income, finite(log(1 + late))"}, "RARE_VALUE"),
        ("logistic_descent", {"columns": "arrears / income", "label": 'home == "boat"'}, "SPARSE_FACTOR"),
        ("prepare", {"columns": "home", "label": "arrears / income"}, "SPARSE_FACTOR"),
    ],
)
def test_a_site_denies_columns_that_single_out_one_of_its_rows(cluster, procedure, args, rule):
    outcome = call(cluster, procedure, **args)
    assert (outcome.error["refusal"]["rule"], outcome.error["refusal"]["site"]) == (rule, "north")
    log = cluster.boundary_log("north")
    assert not [line for line in log if line["job"] == outcome.job["id"] and line["kind"] == "aggregate"]


def test_a_descent_is_refused_a_label_that_shares_one_row_with_an_amount(cluster):
    outcome = call(cluster, "logistic_descent", columns="arrears", label='home != "boat"', step=1e-6)
    assert (outcome.error["refusal"]["rule"], outcome.error["refusal"]["site"]) == ("FEW_ROWS_IN_PAIR", "north")
    # The sums of each column alone leave first. The log has only their hashes and their fewest rows.
    lines = [line for line in cluster.boundary_log("north") if line["job"] == outcome.job["id"]]
    assert "FEW_ROWS_IN_PAIR" in {line["what"] for line in lines}
    assert min(line["min_rows"] or 50 for line in lines if line["kind"] == "aggregate") >= 50


def test_a_correlation_leaves_out_only_the_rare_pair(client):
    found = client.correlation("loans", ["arrears", 'home != "boat"', "debt"])
    assert_array_equal(found.isna(), [[0, 1, 0], [1, 0, 0], [0, 0, 0]])


@pytest.mark.parametrize("procedure", ["pca_eigen", "correlation", "means"])
def test_the_codes_of_text_are_not_summed(cluster, procedure):
    assert "not a number" in call(cluster, procedure, columns="income, home").error["message"]


def test_no_argument_moves_the_fill_of_a_few_gaps(client):
    def fill(lenders, where=None, impute="fixed"):
        model = Ridge(0, client=lenders, impute=impute).fit("loans", "income", ["months"], where=where)
        return model.preprocess(LOANS[:1]).iloc[0, 0]

    fills = [fill(client, where) for where in (None, 'term == "long"', 'term == "short"', "fold(5, 7) != 1")]
    fills += [fill(client.without("west"))]
    with pytest.warns(UserWarning, match=f"'months' are filled with {fills[0]:.9g}"):
        fills += [fill(client, impute="auto")]
    with pytest.raises(errors.TooFewRows, match=f"'months' cannot be filled .* no fill but {fills[0]:.9g}"):
        fill(client, impute="median")
    assert all(one == other for one, other in combinations(fills, 2))
    assert LOANS.months.quantile(0.2) <= fills[0] == 50 <= LOANS.months.quantile(0.8)


@pytest.mark.parametrize("force", [{"gram": "scan", "rows": "keep"}, {"gram": "sites"}, {"planner": "naive"}])
def test_that_fill_is_learned_under_any_plan(cluster, force):
    args = {"data": "loans", "columns": "months, debt", "where": 'term == "long"', "impute": "fixed"}
    forced, usual = (cluster.run("library:prepare", args, force=plan) for plan in (force, {}))
    assert forced.completed, forced.error
    assert_allclose(forced.outputs["model_encoding"], usual.outputs["model_encoding"], rtol=1e-9)


@pytest.mark.parametrize("encoding", ["auto", "woe"])
def test_an_ordinary_fit_on_such_columns_completes(client, encoding):
    columns = ["log(income)", "savings / income", "late", "log(1 + enquiries)", "months", "home", "arrears"]
    model = LogisticRegression(penalty=None, encoding=encoding, impute="fixed", client=client)
    model.fit("loans", "bad", columns[:-1], where='term == "long"')
    assert_matches_statsmodels(model, LOANS[LOANS.term == "long"])
    assert model.fit("loans", "bad", columns).validate("loans", "bad").rows == ROWS


def test_publishing_names_the_columns_that_the_owner_should_mend(cluster):
    said = cluster.command("publish", "north", cluster.folder.parent / "data" / "north").stdout
    named = sorted(line.split(": ")[-1] for line in said.splitlines() if "Warning" in line)
    assert named == ["arrears", "late, cards, records", "months"]
