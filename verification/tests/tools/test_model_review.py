"""A model is validated by a second analyst, gets a cut-off and is monitored, at lenders that admit only the library."""

import json
import tomllib

import larkspur
import numpy as np
import pandas as pd
import pytest
from larkspur import LogisticRegression, errors, monitoring
from larkspur._segments import Segment
from numpy.testing import assert_allclose, assert_array_equal
from sklearn import linear_model, metrics

from ...harness.cluster import eventually
from ...harness.command import ROOT
from ...harness.command import larkspur as command
from . import loan_book
from .books import cluster_of
from .credit import members

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")

BOOKS = {lender: loans for lender, loans in loan_book.drawn(300_000).items() if lender in ("lender-1", "lender-2", "lender-4")}
LOANS = pd.concat(BOOKS.values())
ANALYSTS = ["analyst-001", "analyst-002", "analyst-003"]
POLICY = loan_book.POLICY | {
    "analysts": ANALYSTS,
    "segments": {"loans": {"term": [], "issued": ["2024-01-01", "quarterly from 2024-04-01"]}},
}
COLUMNS = ["term", "rate", "score", "utilization"]
EARLY = 'issued < "2024-01-01"'


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with cluster_of(tmp_path_factory.mktemp("review"), BOOKS, POLICY) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def client(cluster):
    return larkspur.connect(cluster.folder)


@pytest.fixture(scope="module")
def model(client):
    return LogisticRegression(penalty=None, client=client).fit("loans", "bad", COLUMNS)


def predictions(model, loans=LOANS):
    return model.predict_proba(loans)[:, 1]


def assert_is_the_pooled_fit(model):
    pooled = linear_model.LogisticRegression(C=np.inf, solver="newton-cholesky", tol=1e-13)
    features = model.preprocess(LOANS)
    assert_allclose(model.coef_ * features.std().values, pooled.fit(features / features.std(), LOANS.bad).coef_, rtol=1e-7)


def test_only_the_analyst_whom_the_author_names_can_validate(cluster, model, tmp_path):
    model.save(tmp_path / "model.json")
    named, other = (larkspur.load(tmp_path / "model.json", larkspur.connect(cluster.folder, analyst=one)) for one in ANALYSTS[1:])
    with pytest.raises(errors.PolicyDenied, match="share it"):
        named.validate("loans", "bad")
    for _ in range(2):
        model.share("analyst-002")
    assert named.validate("loans", "bad").auc == model.validate("loans", "bad").auc
    with pytest.raises(errors.PolicyDenied):
        other.validate("loans", "bad")
    for call in lambda: named.share("analyst-003"), named.client.job(model.provenance_["job"]).status:
        with pytest.raises(errors.NotFound):
            call()
    opened = [line for line in cluster.boundary_log("lender-4") if line.get("analyst") == "analyst-002" and "args" in line]
    assert any(" by analyst-001 at " in line["args"].get("model", "") for line in opened)


def test_a_site_refuses_the_model_of_an_author_whom_it_no_longer_admits(cluster, tmp_path):
    author = larkspur.connect(cluster.folder, analyst="analyst-003")
    own = LogisticRegression(penalty=None, client=author).fit("loans", "bad", ["rate"])
    own.share("analyst-002")
    own.set_params(client=larkspur.connect(cluster.folder, analyst="analyst-002")).validate("loans", "bad")
    file = cluster.folder / "nodes/lender-4/policy.json"
    file.write_text(json.dumps(json.loads(file.read_text()) | {"analysts": ANALYSTS[:2]}))
    with pytest.raises(errors.PolicyDenied, match="lender-4"):
        eventually(lambda: not own.validate("loans", "bad"), 60, "the site to read its policy")


def test_only_a_model_is_shared_and_only_with_a_name(client, model):
    client.count("loans")
    with pytest.raises(errors.LarkspurError, match="wrote no model"):
        client.jobs(limit=1)[0].share("analyst-002")
    with pytest.raises(errors.LarkspurError, match="name of an analyst"):
        model.share("*")


def assert_within_their_errors(found, model, loans, exposure=None):
    p, amounts = predictions(model, loans), loans[exposure].values if exposure else np.ones(len(loans))
    for line in found.to_dict("records"):
        approved = p <= line["cutoff"]
        expected = {"approval_rate": approved.mean(), "bad_rate": loans.bad[approved].mean(), "expected_loss": (p * amounts)[approved].sum()}
        for name, value in (expected | ({"exposure": amounts[approved].sum()} if exposure else {})).items():
            assert abs(line[name] - value) <= line[f"{name}_error"] < 0.25 * value, (name, line)


def test_cutoffs_lie_on_edges_and_within_their_stated_errors(model):
    with pytest.warns(UserWarning, match="moved"):
        found = model.cutoffs("loans", "bad", at=[0.0213, 0.05], exposure="amount")
    assert_allclose(found.cutoff, [0.0213, 0.05], rtol=0.2)
    assert_within_their_errors(found, model, LOANS, "amount")
    every = model.cutoffs("loans", "bad")
    assert set(found.cutoff) <= set(every.cutoff) and len(every) >= 7
    assert_within_their_errors(every[every.cutoff > 0.01], model, LOANS)


def test_segments_are_compared_at_the_same_cutoffs(model):
    found = model.cutoffs("loans", "bad", at=[0.02, 0.05], by="term")
    assert list(found.segment) == ["long", "long", "short", "short"] and found.cutoff.nunique() == 2
    for term, own in found.groupby("segment"):
        assert_within_their_errors(own, model, LOANS[LOANS.term == term])


def test_an_exposure_that_is_mostly_zero_is_blurred_by_the_size_of_its_other_rows(tmp_path):
    random = np.random.default_rng(79)
    loans = pd.DataFrame({"score": random.normal(size=40_000)})
    loans["bad"] = (random.logistic(size=len(loans)) < loans.score / 2 - 3.8).astype(int)
    with cluster_of(tmp_path, {"north": loans[:20_000], "south": loans[20_000:]}, POLICY | {"segments": {}, "derived": {}, "weights": {}, "outcomes": {}}) as own:
        fitted = LogisticRegression(client=larkspur.connect(own.folder)).fit("loans", "bad", ["score"])
        found = fitted.cutoffs("loans", "bad", exposure="bad")
    assert (found.exposure_error >= 11).all(), "the defaults are counted with less noise than a count has"
    for line in found.itertuples():
        assert abs(line.exposure - loans.bad[predictions(fitted, loans) <= line.cutoff].sum()) <= line.exposure_error


@pytest.mark.parametrize("at", [0, 5, [], ["0.1"], [0.1, np.nan]])
def test_a_cutoff_is_a_probability(model, at):
    with pytest.raises(ValueError, match="probabilities between 0 and 1"):
        model.cutoffs("loans", "bad", at=at)


def test_monitoring_equals_pandas_in_each_quarter(model):
    found = model.monitor("loans", "bad", baseline=EARLY, by="issued")
    assert list(found.index) == ["before 2024-01-01", "2024-01-01", "2024-04-01", "2024-07-01", "2024-10-01"]
    assert list(found.reason) == [""] * 5 and found.psi.iloc[0] == 0
    loans = LOANS.assign(prediction=predictions(model))
    early = loans[loans.issued < "2024-01-01"]
    for quarter, own in loans[loans.issued >= "2024-01-01"].groupby(loans.issued.dt.to_period("Q")):
        label = str(quarter.start_time.date())
        line = found.loc[label]
        assert_allclose([line.rows, line.default_rate, line.predicted_rate], [len(own), own.bad.mean(), own.prediction.mean()], rtol=1e-9)
        assert line.auc_low <= metrics.roc_auc_score(own.bad, own.prediction) <= line.auc_high
        for name, column in [("psi", "prediction"), *((f"psi {column}", column) for column in COLUMNS)]:
            bins = found.attrs["tables"][label, name]
            before, after = (np.mean(members(rows[column], bins), axis=1) for rows in (early, own))
            assert line[name] == pytest.approx(np.sum((after - before) * np.log(after / before)), rel=1e-9)
    assert len(found.attrs["tables"]["2024-10-01", "psi"]) >= 8
    assert_array_equal(larkspur.plot_monitoring(found).axes[2].lines[0].get_ydata(), found.auc)


def test_a_predicted_rate_that_no_site_gives_has_a_reason():
    found = monitoring._frame({Segment("March", None, None): {"default_rate": 0.03, "estimated rate": (np.nan, np.nan)}}, ["psi"])
    assert np.isnan(found.predicted_rate["March"]) and found.reason["March"].startswith("predicted_rate: ")


def test_monitoring_by_an_undeclared_column_says_what_owners_must_add(model):
    with pytest.raises(errors.PolicyDenied, match=r'"loans": {"age": \['):
        model.monitor("loans", "bad", baseline=EARLY, by="age")


def test_two_models_are_told_apart(client, model):
    weaker = LogisticRegression(penalty=None, encoding="woe", client=client).fit("loans", "bad", ["rate", "score"])
    found = larkspur.compare(model, weaker, "loans", "bad")
    first, second = (metrics.roc_auc_score(LOANS.bad, predictions(one)) for one in (model, weaker))
    assert found.difference == pytest.approx(first - second, abs=3e-4)
    assert found.bounds[0] <= first - second <= found.bounds[1]
    assert np.ptp(found.first.auc_bounds) < 0.008


@pytest.mark.parametrize("column", ["rate", "utilization"])
def test_the_auc_of_a_label_that_is_mostly_events_lies_within_its_bounds(client, column):
    least, most = client.validate("loans", column, 'term == "short"').auc_bounds
    assert least <= metrics.roc_auc_score(LOANS.term == "short", LOANS[column]) <= most
    assert most - least < (0.008 if column == "rate" else 0.1), "a fifth of the utilizations tie"


def test_an_owner_scores_its_own_book_and_nothing_leaves(cluster, client, tmp_path):
    columns = ["grade", "log(income)", "issued", "spline(rate, 2)"]
    fitted = LogisticRegression(merge_levels=True, client=client).fit("loans", "bad", columns)
    fitted.save(tmp_path / "model.json")
    config, loans = cluster.folder / "nodes/lender-1/config.json", BOOKS["lender-1"]
    released = sum(line["kind"] != "control" for line in cluster.boundary_log("lender-1"))
    assert "96,000 rows" in command("score", config, tmp_path / "model.json", "loans", "--out", tmp_path / "scores.csv").stdout
    scores = pd.read_csv(tmp_path / "scores.csv")
    assert_array_equal(scores.key, loans.index)
    assert_allclose(scores.prediction, predictions(fitted, loans), rtol=1e-13)
    assert sum(line["kind"] != "control" for line in cluster.boundary_log("lender-1")) == released

    (tmp_path / "other.json").write_text((tmp_path / "model.json").read_text().replace('"grade"', '"rating"'))
    (tmp_path / "strict.json").write_text((tmp_path / "model.json").read_text().replace('"impute": "auto"', '"impute": null'))
    for model, dataset, complaint in [
        ("model.json", "cards", "has no dataset 'cards'"),
        ("other.json", "loans", "needs 'rating'"),
        ("strict.json", "loans", "Fill them in"),
        ("scores.csv", "loans", "is not a saved model"),
        ("none.json", "loans", "No such file"),
    ]:
        failed = command("score", config, tmp_path / model, dataset, "--out", tmp_path / "scores.csv", check=False)
        assert failed.returncode != 0 and complaint in failed.stderr, failed.stderr
    assert pd.read_csv(tmp_path / "scores.csv").equals(scores) and not list(tmp_path.glob(".*"))


def test_a_product_of_two_columns_needs_no_entry_in_the_policy(client):
    assert_is_the_pooled_fit(LogisticRegression(penalty=None, client=client).fit("loans", "bad", ["rate", "amount", "amount * rate"]))
    for formula in "amount * 2", "amount * rate * age", "age * age":
        with pytest.raises(errors.PolicyDenied):
            client.describe("loans", [formula])


def test_a_spline_has_its_knots_on_certified_edges(client, tmp_path):
    fitted = LogisticRegression(penalty=None, client=client).fit("loans", "bad", ["spline(rate, 4)", "spline(income, 3)", "term"])
    assert_is_the_pooled_fit(fitted)
    pieces = fitted.preprocess(LOANS).filter(like="spline(rate, 4)")
    knots = pieces.max().values[:-1]
    assert_array_equal(knots, pieces.min().values[1:])
    # The edge at the first quartile has too few defaults beside it, so that knot moves to a rounder one.
    assert_allclose([(LOANS.rate <= knot).mean() for knot in knots], [0.2, 0.5, 0.75], atol=0.05)
    assert set(knots) <= set(client.histogram("loans", "rate", bins=1000).upper)
    fitted.save(tmp_path / "model.json")
    least, most = larkspur.load(tmp_path / "model.json", client).validate("loans", "bad").auc_bounds
    assert least <= metrics.roc_auc_score(LOANS.bad, predictions(fitted)) <= most


@pytest.mark.parametrize("name", ["spline(term, 3)", "spline(age, 1)", "spline(age, 21)", "spline(age, 3)[4]"])
def test_a_spline_is_of_a_number_and_has_a_few_pieces(client, name):
    with pytest.raises(ValueError, match="from 2 to 20 pieces"):
        LogisticRegression(client=client).fit("loans", "bad", [name])


def test_a_grid_from_logspace_is_rounded_and_says_so(client):
    search = larkspur.GridSearchCV(LogisticRegression(client=client), {"C": np.logspace(-4, -2, 4)}, cv=2, refit=False)
    with pytest.warns(UserWarning, match="0.0004642 to 0.0005"):
        search.fit("loans", "bad", ["rate", "utilization"])
    assert list(search.cv_results_["param_C"]) == [0.0001, 0.0005, 0.002, 0.01]


def test_one_check_lists_all_that_a_fit_lacks_and_its_lines_are_enough(cluster, client):
    call = {"label": "bad", "columns": ["rate", "min(age, 40)", "log(income)"], "sample_weight": "amount"}
    call["where"] = 'term == "long" and age >= 40 and fold(2, 99) == 1'
    found = client.check("loans", **call)
    assert not found and [one.sites for one in found.obstacles] == [list(BOOKS)] * 4
    addition = {"derived": {"loans": ["min(age, 40)"]}, "weights": {"loans": ["amount"]}, "segments": {"loans": {"age": ["40"]}}}
    assert found.additions == dict.fromkeys(BOOKS, addition | {"fold_seeds": [99]})
    assert '"fold_seeds": [99]' in repr(found) and repr(client.check("loans", "bad", COLUMNS, where=EARLY)) == "No site objects."
    for lender, own in found.additions.items():
        file = cluster.folder / "nodes" / lender / "policy.json"
        file.write_text(json.dumps(json.loads(file.read_text()) | own | {"segments": {"loans": {"term": [], "age": ["40"]}}}))
    eventually(lambda: client.check("loans", **call), 120, "the sites to read their policies")


def test_the_client_has_the_version_of_its_package():
    assert larkspur.__version__ == tomllib.loads((ROOT / "python/pyproject.toml").read_text())["project"]["version"]
