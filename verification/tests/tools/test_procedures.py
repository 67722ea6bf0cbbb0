"""Sites that admit the library, called through the raw API. Forged fragments are tried in Java, by `ArgumentRulesTest`."""

import numpy as np
import pandas as pd
import pytest

from ...harness.cluster import eventually, running_cluster
from ...harness.command import larkspur
from .. import expect
from ..privacy.approvals import admitting_only, approve_all

POLICY = """
{"threshold": 50, "analysts": ["*"], "datasets": ["*"], "scripts": ["library"], "masked_joins_with": ["*"],
 "segments": {"loans": {"term": [], "region": [], "issued": ["2021-01-01", "2022-01-01"]}, "cards": {"secured": [], "status": []}},
 "fold_seeds": [0, 7]}
"""
ROWS = 18000
WHERE = 'term == "long" & issued >= "2021-01-01"'


def _loans():
    random = np.random.default_rng(1565)
    loans = pd.DataFrame(random.normal(size=(ROWS, 3)), columns=["a", "b", "score"])
    loans["income"] = random.lognormal(0, 0.4, ROWS)
    loans["term"] = random.choice(["long", "short"], ROWS)
    loans["issued"] = pd.Timestamp("2020-01-01") + pd.to_timedelta(np.arange(ROWS) % 1000, "D")
    loans["bad"] = (random.logistic(size=ROWS) < loans.a - 1).astype(int)
    # The first borrower is the only one with a long loan in the east, with two signers, and with a boat.
    loans["region"] = np.where(loans.term == "long", "west", random.choice(["east", "west"], ROWS))
    loans["signers"], loans["home"] = 1, random.choice(["own", "rent"], ROWS)
    loans.loc[0, ["term", "region", "signers", "home"]] = ["long", "east", 2, "boat"]
    return loans


def _cards():
    random, rows = np.random.default_rng(4000), 3000
    cards = pd.DataFrame(random.normal(size=(rows, 2)), columns=["x", "margin"], index=ROWS + np.arange(rows))
    cards["secured"] = pd.Series(random.random(rows) < 0.4, cards.index, "boolean").mask(random.random(rows) < 0.3)
    cards["status"] = pd.Series(random.choice(["bad", "good"], rows), cards.index).mask(random.random(rows) < 0.3)
    return cards


LOANS, CARDS = _loans(), _cards()
COHORT = LOANS[(LOANS.term == "long") & (LOANS.issued >= "2021-01-01")]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("procedures")
    own = LOANS.drop(columns="score")
    for site, name, rows in [("north", "loans", own[:12000]), ("south", "loans", own[12000:]), ("bureau", "bureau", LOANS[["score"]])]:
        (folder / "data" / site).mkdir(parents=True)
        rows.to_csv(folder / "data" / site / f"{name}.csv", index_label="key")
    CARDS.to_csv(folder / "data" / "north" / "cards.csv", index_label="key")
    (folder / "policy.json").write_text(POLICY)
    with running_cluster(folder / "run", folder / "data", rtt_ms=0, policy=folder / "policy.json") as cluster:
        yield cluster
        assert cluster.failed_audits() == {}


def call(cluster, procedure, force=None, **args):
    return cluster.run(f"library:{procedure}", {"data": "loans"} | args, force=force or {})


def ridge(x, y, reg):
    return np.linalg.solve(x.T @ x + reg * np.eye(x.shape[1]), x.T @ y)


def descent(x, y, iterations):
    x = np.column_stack([x, np.ones(len(x))])
    beta = np.zeros((x.shape[1], 1))
    for _ in range(iterations):
        beta -= 0.08 * (x.T @ (1 / (1 + np.exp(-x @ beta)) - y) / len(x) + 0.001 * beta)
    return beta


def denials(cluster, *outcomes):
    jobs = {outcome.job["id"] for outcome in outcomes}
    said = {line["what"] for site in cluster.sites for line in cluster.boundary_log(site) if line["job"] in jobs}
    return said & {"NOT_ADMITTED", "NOT_OF_THE_PROCEDURE"}


@pytest.mark.parametrize("force", [{}, {"loops": "predict"}, {"gram": "scan", "rows": "keep"}, {"gram": "sites"}, {"planner": "naive"}])
def test_the_three_models_run_under_any_plan(cluster, force):
    rows = {"columns": "a:b, log(income), finite(a / income)", "where": WHERE, "force": force}
    x = np.column_stack([COHORT.a, COHORT.b, np.log(COHORT.income), COHORT.a / COHORT.income])
    y = COHORT[["bad"]].to_numpy()

    fit = call(cluster, "ridge_cg", label="bad", reg=0.37, **rows)
    axes = call(cluster, "pca_eigen", k=2, **rows)
    logit = call(cluster, "logistic_descent", label="bad", iterations=40, **rows)

    expect.matches(fit, beta=ridge(x, y, 0.37))
    np.testing.assert_allclose(expect.completes(axes).outputs["variances"].ravel(), np.linalg.eigvalsh(np.cov(x.T))[:1:-1], 1e-9)
    beta = descent(x, y, 40)
    expect.matches(logit, beta=beta, slopes=beta[:-1])
    assert logit.stats["predicted_iterations"] > 0 or force != {"loops": "predict"}
    assert not denials(cluster, fit, axes, logit)


@pytest.mark.parametrize(
    ("args", "rule"),
    [
        ({"where": "income > 1.2345"}, "UNDECLARED_COHORT"),
        ({"where": 'issued >= "2021-01-02"'}, "UNDECLARED_COHORT"),
        ({"where": "fold(5, 8) != 1"}, "UNDECLARED_COHORT"),
        ({"where": 'term == "long" & region == "west"'}, "SMALL_SEGMENT"),
        ({"where": 'issued > "2021-01-01"'}, "SMALL_SEGMENT"),
        ({"where": f"{WHERE} & fold(10, 7) != 1 & fold(3, 0) != 1"}, "SMALL_SEGMENT"),
        ({"columns": "a, min(income, 1.2345)"}, "UNDECLARED_COLUMN"),
        ({"columns": "a, income / signers"}, "FEW_ROWS_DIFFER"),
        ({"columns": 'income, home != "own"'}, "FEW_ROWS_DIFFER"),
    ],
)
def test_an_argument_that_could_aim_at_a_borrower_is_denied_with_its_remedy(cluster, args, rule):
    outcome = call(cluster, "pca_eigen", **({"columns": "a, income"} | args))

    expect.fails(outcome, "POLICY_DENIED")
    assert outcome.error["refusal"]["rule"] == rule and "owner" in outcome.error["hint"]
    log = cluster.boundary_log(outcome.error["refusal"]["site"])
    assert not [line for line in log if line["job"] == outcome.job["id"] and line["kind"] == "aggregate"]


@pytest.mark.parametrize(("where", "flag"), [("secured", True), ("!secured", False)])
def test_a_row_without_the_flag_is_in_neither_cohort(cluster, where, flag):
    rows = CARDS[(CARDS.secured == flag).fillna(False)]
    fit = call(cluster, "ridge_cg", data="cards", columns="x", label="margin", where=where)

    expect.matches(fit, beta=ridge(rows[["x"]].to_numpy(), rows[["margin"]].to_numpy(), 1))


@pytest.mark.parametrize("procedure", ["ridge_cg", "logistic_descent", "woe", "prepare"])
def test_a_label_makes_no_non_event_of_a_row_without_an_outcome(cluster, procedure):
    args = {"data": "cards", "columns": "x", "label": 'status == "bad"'}
    outcome = call(cluster, procedure, **args)

    expect.fails(outcome, "SCRIPT_ERROR")
    assert "tests a column with missing values" in outcome.error["message"]
    expect.completes(call(cluster, procedure, where="!is.nan(status)", **args))


def test_declared_folds_cut_a_segment(cluster):
    expect.completes(call(cluster, "pca_eigen", columns='a, term == "long"', where='issued < "2022-01-01" & fold(5, 7) != 1'))


@pytest.mark.parametrize("args", [{"columns": "issued", "label": "bad"}, {"columns": "a", "label": "issued"}])
def test_a_descent_cannot_be_made_steep(cluster, args):
    expect.fails(call(cluster, "logistic_descent", iterations=2, **args), "SCRIPT_ERROR")


@pytest.mark.parametrize("procedure", ["glm", "crossfit", "select"])
@pytest.mark.parametrize("weights", [{"non_event_weight": 2, "event_weight": 1}, {"balanced": True}])
def test_class_weights_put_no_threshold_in_a_number(cluster, procedure, weights):
    args = {"columns": "a", "label": "income"}
    own = {
        "glm": {"model": f"job:{call(cluster, 'prepare', **args).job['id']}"},
        "crossfit": {"folds": "fold(2, 7)"},
        "select": {"direction": "forward"},
    }
    outcome = call(cluster, procedure, family="gaussian", link="identity", **args, **own[procedure], **weights)

    expect.fails(outcome, "POLICY_DENIED")
    assert outcome.error["refusal"]["rule"] == "CLASS_WEIGHTS"


def test_a_link_to_a_probability_needs_labels_from_0_to_1(cluster):
    outcome = call(cluster, "crossfit", columns="a", label="b", folds="fold(2, 7)", family="gaussian", link="logit")

    assert "from 0 to 1" in outcome.error["message"]


@pytest.mark.parametrize("measure", [None, "accuracy", "likelihood"])
def test_a_number_is_not_validated_as_if_it_had_classes(cluster, measure):
    args = {"columns": "a", "label": "income"}
    if measure:
        fit = call(cluster, "ridge", alpha=0, model=f"job:{call(cluster, 'prepare', **args).job['id']}", **args)
        args |= {"measure": measure, "model": f"job:{fit.job['id']}"}

    expect.fails(call(cluster, "validate", classes=False, **args), "SCRIPT_ERROR")


def test_a_partners_column_joins_by_masked_exchange(cluster):
    fit = call(cluster, "ridge_cg", columns="a, bureau.score", label="bad", where=WHERE)

    expect.matches(fit, beta=ridge(COHORT[["a", "score"]].to_numpy(), COHORT[["bad"]].to_numpy(), 1))
    lines = [line for site in cluster.sites for line in cluster.boundary_log(site) if line["job"] == fit.job["id"]]
    assert {line.get("policy") for line in lines if line["cells"]} == {"approved scripts"}


def test_an_approved_script_may_use_masked_exchange_and_run_ahead(cluster, tmp_path):
    joined = 'write(t(read("loans")[, "b"]) %*% read("bureau"), "product")'
    loop = """
        loans = read("loans"); n = nrow(loans); X = cbind(loans[, 1:2], matrix(1, n, 1)); w = matrix(0, 3, 1)
        for (i in 1:40) w = w - 0.08 * (t(X) %*% (1 / (1 + exp(-(X %*% w))) - loans[, "bad"]) / n + 0.001 * w)
        write(w, "w")
    """
    with admitting_only(cluster, approve_all(cluster, [(joined, {}), (loop, {})], tmp_path, "--trust-members")):
        product, other = cluster.run(joined, {}), cluster.run(joined.replace('"b"', '"a"'), {})
        ahead = cluster.run(loop, {}, force={"loops": "predict"})

    expect.matches(product, product=np.array([[LOANS.b @ LOANS.score]]))
    expect.fails(other, "POLICY_DENIED")
    expect.matches(ahead, w=descent(LOANS[["a", "b"]].to_numpy(), LOANS[["bad"]].to_numpy(), 40))
    assert ahead.stats["predicted_iterations"] > 0 and not denials(cluster, product, ahead)


def test_a_script_that_declares_its_arguments_is_approved_once_for_all_their_values(cluster, tmp_path):
    script = '#@ data: dataset\n#@ x: column\n#@ power: integer from 1 to 3\nwrite(mean($x ^ $power), "moment")\n'
    (tmp_path / "moment.dml").write_text(script)
    args = {"data": "loans", "x": "income", "power": 2}
    expect.fails(cluster.run(script, args), "POLICY_DENIED")

    with admitting_only(cluster, [tmp_path / "moment.dml"]):
        for x, power in [("income", 2), ("b", 3)]:
            expect.matches(cluster.run(script, args | {"x": x, "power": power}), moment=np.array([[(LOANS[x] ** power).mean()]]))
        expect.fails(cluster.run(script, args | {"power": 4}), "SCRIPT_ERROR")
        expect.fails(cluster.run(script.replace("to 3", "to 4"), args), "POLICY_DENIED")
        assert call(cluster, "pca_eigen", columns="a").error["refusal"]["rule"] == "UNAPPROVED_LIBRARY"


def test_the_command_lists_and_runs_the_library(cluster, tmp_path):
    assert '"library@' in larkspur("library").stdout and "#@ reg?: penalty" in larkspur("library", "ridge_cg").stdout

    larkspur("run", "library:ridge_cg", "data=loans", "columns=a:b", "label=bad", "--dir", cluster.folder, "--out", tmp_path)

    wanted = ridge(LOANS[["a", "b"]].to_numpy(), LOANS.bad.to_numpy(), 1)
    np.testing.assert_allclose(np.loadtxt(tmp_path / "beta.csv"), wanted, 1e-9)


def test_a_model_comes_only_from_a_job_of_the_same_analyst_and_columns(cluster):
    columns = {"data": "loans", "columns": "a, b"}
    prepared = expect.completes(cluster.run("library:prepare", columns)).job["id"]
    made_up = expect.completes(cluster.run('write(matrix(1, 2, 1), "model")', columns)).job["id"]

    expect.completes(call(cluster, "pca", columns="a, b", model=f"job:{prepared}"))
    for outcome, why in [
        (call(cluster, "pca", columns="b, a", model=f"job:{prepared}"), "'columns' was not this one's"),
        (call(cluster, "pca", columns="a, b", where=WHERE, model=f"job:{prepared}"), "'where' was not this one's"),
        (call(cluster, "pca", columns="a, b", model=f"job:{made_up} round at north south; model 1x1 1"), "must come from"),
        (cluster.analyst(2).run("library:pca", columns | {"model": f"job:{prepared}"}), "no completed job"),
    ]:
        expect.fails(outcome, "SCRIPT_ERROR")
        assert why in outcome.error["message"]


def test_a_site_that_restarts_judges_the_arguments_again(cluster):
    args = {"data": "loans", "columns": "a:b", "label": "bad", "where": WHERE, "iterations": 600}
    api = cluster.analyst()
    job = api.submit("library:logistic_descent", args, force={"loops": "step"}).body["id"]
    eventually(lambda: api.job(job)["stats"]["round_trips"] > 5, 60, "the descent to begin")
    cluster.kill("south")
    assert api.job(job)["state"] == "RUNNING"
    cluster.command("start", "south")

    ended = api.wait(job)
    assert (ended["state"], ended["attempt"]) == ("COMPLETED", 1), ended
    wanted = descent(COHORT[["a", "b"]].to_numpy(), COHORT[["bad"]].to_numpy(), 600)
    np.testing.assert_allclose(api.outputs(ended)["beta"], wanted, 1e-8)
