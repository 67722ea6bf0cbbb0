"""A client that leaves out the lenders that cannot answer, at sites that admit only the library."""

import json
import pickle
import warnings
from pathlib import Path

import larkspur
import numpy as np
import pandas as pd
import pytest
import statsmodels.api as sm
from larkspur import LogisticRegression, errors
from numpy.testing import assert_allclose

from ...harness.cluster import eventually
from .books import LIBRARY, cluster_of

SIZES = {"north": 6000, "south": 5000, "east": 3000, "west": 2000}
LONG, SPECIAL, LATE = 'term == "long"', 'channel == "broker"', "year >= 2024"


def _book(name, rows):
    """East has few defaults among its long loans. West has few in all, few guarantees, and few loans of the last year."""
    random, row = np.random.default_rng(rows), np.arange(rows)
    x = random.normal(size=rows).round(3)
    bad = random.logistic(size=rows) < x - 1.5
    if name == "east":
        bad &= (row % 2 == 0) | (row < 100)
    if name == "west":
        bad &= row < 100
    return pd.DataFrame(
        {
            "x": x,
            "term": np.where(row % 2, "long", "short"),
            "channel": np.where((row % 5 == 0) & ((row < 100) | (name in ("north", "south"))), "broker", "branch"),
            "year": np.where(random.random(rows) < (0.04 if name == "west" else 0.4), 2024, 2023),
            "guaranteed": 1 * (random.random(rows) < (0.005 if name == "west" else 0.3)),
            "repaid": 1 * (random.logistic(size=rows) < x),
            "bad": 1 * bad,
        }
    )


BOOKS = {name: _book(name, rows) for name, rows in SIZES.items()}


def pooled(*names):
    return pd.concat([BOOKS[name] for name in names])


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    policy = LIBRARY | {"segments": {"loans": {"term": [], "channel": [], "year": ["2024"]}}}
    with cluster_of(tmp_path_factory.mktemp("able"), BOOKS, policy) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def client(cluster):
    return larkspur.connect(cluster.folder)


@pytest.fixture
def able(client):
    return client.where_able()


def jobs_of(client, call):
    before = {job.id for job in client.jobs()}
    return call(), [job for job in client.jobs() if job.id not in before]


def assert_is_fitted_on(model, rows, label="bad"):
    wanted = sm.Logit(rows[label], model.preprocess(rows).assign(one=1)).fit(tol=1e-14, disp=False).params
    assert_allclose(model.summary().coefficient, wanted, rtol=1e-9)


@pytest.mark.filterwarnings("error")
def test_a_call_that_all_can_answer_costs_nothing_more(client, able):
    model, jobs = jobs_of(client, lambda: LogisticRegression(penalty=None, client=able).fit("loans", "repaid", ["x"]))
    assert model.left_out_ == [] and len(jobs) == 2
    assert_is_fitted_on(model, pooled(*SIZES), "repaid")


def test_a_fit_leaves_out_just_the_lenders_with_few_defaults_in_its_cohort(client, able):
    with pytest.raises(errors.TooFewRows, match="where_able"):
        LogisticRegression(client=client).fit("loans", "bad", ["x"])
    model = LogisticRegression(penalty=None, client=able)
    with pytest.warns(UserWarning, match="left out west: "):
        _, jobs = jobs_of(client, lambda: model.fit("loans", "bad", ["x"]))
    assert model.left_out_ == ["west"] and len(jobs) <= 4
    assert_is_fitted_on(model, pooled("north", "south", "east"))

    with pytest.warns(UserWarning, match="left out"):
        model.fit("loans", "bad", ["x"], where=LONG)
        validation = model.validate("loans", "bad", where=LONG)
    assert model.left_out_ == validation.left_out == ["east", "west"]
    assert set(model.provenance_["versions"]) == {"north", "south"}
    assert_is_fitted_on(model, pooled("north", "south").query(LONG))


def test_all_the_lenders_that_refuse_by_name_go_in_one_step(client, able):
    with pytest.raises(errors.LarkspurError) as refused:
        client.count("loans", where=SPECIAL)
    assert len(refused.value.refusal["other_sites"]) == 1 and 'without("east", "west")' in refused.value.hint
    with pytest.warns(UserWarning, match="left out east, west: "):
        count, jobs = jobs_of(client, lambda: able.count("loans", where=SPECIAL))
    assert count == len(pooled("north", "south").query(SPECIAL)) and len(jobs) == 2


def test_a_withheld_mean_is_answered_without_the_warnings_of_the_first_try(able):
    with warnings.catch_warnings(record=True) as told:
        warnings.simplefilter("always")
        table = able.means("loans", ["bad", "x"])
    assert [str(one.message).partition(":")[0] for one in told] == ["left out west"]
    assert table.attrs["left_out"] == ["west"]
    assert_allclose(table[["bad", "x"]].iloc[0], pooled("north", "south", "east")[["bad", "x"]].mean(), rtol=1e-9)


@pytest.mark.filterwarnings("ignore:left out")
def test_a_lender_that_cannot_sum_one_column_is_left_out(able):
    model = LogisticRegression(penalty=None, client=able).fit("loans", "repaid", ["x", "guaranteed"])
    assert model.left_out_ == ["west"]
    assert_is_fitted_on(model, pooled("north", "south", "east"), "repaid")


@pytest.mark.filterwarnings("ignore:left out")
def test_a_stability_index_goes_without_the_lender_that_cannot_fill_its_bins(client, able):
    cohorts = {"expected": "year < 2024", "actual": LATE}
    with pytest.raises(errors.TooFewRows):
        client.psi("loans", "x", **cohorts)
    found = able.psi("loans", "x", **cohorts)
    assert found.left_out == ["west"]
    assert found.table.actual_count.sum() == len(pooled("north", "south", "east").query(LATE))


@pytest.mark.filterwarnings("ignore:left out")
def test_every_job_of_a_call_rests_on_the_same_lenders(able):
    model = LogisticRegression(client=able)
    folds = larkspur.cross_validate(model, "loans", "bad", ["x"], cv=2)
    assert [own.left_out_ for own in folds.estimators] == [folds.left_out] * 2 == [["west"]] * 2
    assert folds.pooled.rows == len(pooled("north", "south", "east"))

    influence = larkspur.leave_one_lender_out(model, "loans", "bad", ["x"])
    assert list(influence.measures.index) == ["(none)", "east", "north", "south"]
    assert list(influence.measures.rows) == [14000, 11000, 8000, 9000]


def test_a_refusal_by_all_is_raised_at_once_and_without_advice_to_leave_them_out(client, able):
    def refused():
        with pytest.raises(errors.PolicyDenied) as denial:
            able.count("loans", where="x > 0")
        return denial.value

    denial, jobs = jobs_of(client, refused)
    assert len(jobs) == 1 and "without" not in denial.hint and "only" not in denial.hint


def test_the_last_two_lenders_stay_together(able):
    with pytest.raises(errors.TooFewRows, match="cannot leave out west") as refused:
        LogisticRegression(client=able.only("north", "west")).fit("loans", "bad", ["x"])
    assert "where_able" not in refused.value.hint


def test_a_policy_that_wants_more_lenders_is_kept_and_no_hint_goes_against_it(cluster, client, able):
    file = next(Path(cluster.folder).glob("**/north/policy.json"))
    usual = file.read_text()
    file.write_text(json.dumps(json.loads(usual) | {"least_lenders": 3}))
    try:
        eventually(lambda: max(h.least_lenders for h in client.datasets()["loans"].federation_map) == 3, 30, "the policy")
        with pytest.warns(UserWarning, match="left out west"):
            assert LogisticRegression(client=able).fit("loans", "bad", ["x"]).left_out_ == ["west"]
        with pytest.raises(errors.LarkspurError, match="cannot leave out east, west") as refused:
            able.count("loans", where=SPECIAL)
        assert "without" not in refused.value.hint
    finally:
        file.write_text(usual)
        eventually(lambda: max(h.least_lenders for h in client.datasets()["loans"].federation_map) == 2, 30, "the policy")


@pytest.mark.filterwarnings("ignore:left out")
def test_a_stored_model_keeps_its_names_and_goes_on_leaving_lenders_out(cluster, able, tmp_path, monkeypatch):
    monkeypatch.setenv("LARKSPUR_DIR", str(cluster.folder))
    model = LogisticRegression(client=able).fit("loans", "bad", ["x"])
    model.save(tmp_path / "model.json")
    for stored in larkspur.load(tmp_path / "model.json"), pickle.loads(pickle.dumps(model)):
        assert stored.left_out_ == stored.validate("loans", "bad").left_out == ["west"]


def test_a_script_is_run_again_but_cannot_be_submitted(able):
    args = {"data": "loans", "columns": "x", "where": SPECIAL}
    with pytest.warns(UserWarning, match="left out east, west"):
        first, again = (able.run("library:count", args, request_id="brokers") for _ in range(2))
    assert first.job_id == again.job_id and first.left_out == ["east", "west"]
    with pytest.raises(ValueError, match="needs run"):
        able.submit("library:count", args)


@pytest.mark.filterwarnings("ignore:left out")
def test_an_outage_names_the_request_id_that_finds_the_job_again(able, monkeypatch):
    args, result = {"data": "loans", "columns": "x", "where": SPECIAL}, larkspur.Job.result

    def lost(job, **options):
        result(job, **options)
        raise errors.Unavailable("no coordinator answers")

    with monkeypatch.context() as patch, pytest.raises(errors.Unavailable) as outage:
        patch.setattr(larkspur.Job, "result", lost)
        able.run("library:count", args)
    assert able.run("library:count", args, request_id=outage.value.request_id).job_id == outage.value.job_id
