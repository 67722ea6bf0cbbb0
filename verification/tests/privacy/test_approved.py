"""The mode that admits only approved scripts. Forged fragments are tried in Java, by `ApprovalTest`."""

import pytest

from ...harness.cluster import running_cluster
from ...harness.command import example, larkspur
from ...harness.data import LoanData, write_split
from .. import expect
from ..example_answers import EXAMPLES
from .approvals import admitting_only, approve_all
from .corpus import BEYOND

COHORT_MEAN = """
X = read("people")
write(mean(removeEmpty(target = X[, 1], margin = "rows", select = X[, 9] <= $n)), "mean")
"""

SCORECARD = """
serial = read("people")[, 9]
codes = cbind(serial %% 3, serial %% 4, serial %% 5)
write(sum(codes %*% (seq(1, 3) / 10) > $cut), "passed")
"""

# A rehearsal cannot know that the second weights are whole.
ROW_SUMS = """
serial = read("people")[, 9]
cells = cbind(serial %% 3, serial %% 4, serial %% 5) / $unit
points = round(seq(1, 3) * mean(serial > 0))
write(sum(rowSums(cells) > $cut) + sum(abs(cells) %*% points > $cut), "passed")
"""

# The two columns share no row, and their product is scaled up.
SCALED_ZERO = """
odd = read("people")[, 9] %% 2
A = cbind(odd, 1 - odd) * 3
write(t(A) %*% A, "gram")
"""
LENDERS = {"large": 8000, "small": 4000}

PLANS = [{}, {"loops": "predict"}, {"gram": "scan", "rows": "keep"}, {"gram": "sites", "rows": "fuse"}, {"planner": "naive"}]


def test_an_analyst_can_run_the_approved_script_and_none_of_the_attacks(open_cluster, tmp_path):
    with admitting_only(open_cluster, approve_all(open_cluster, [(COHORT_MEAN, {"n": 2500})], tmp_path)):
        expect.completes(open_cluster.run(COHORT_MEAN, {"n": 2500}))
        attacks = open_cluster.run_all([(COHORT_MEAN, {"n": 2499}), *((each.text, {}) for each in BEYOND.values())])

    for attack in attacks:
        expect.fails(attack, "POLICY_DENIED")
    jobs = {attack.job["id"] for attack in attacks}
    for site in open_cluster.sites:
        assert {line["what"] for line in open_cluster.boundary_log(site) if line["job"] in jobs} <= {"NOT_ADMITTED"}


def test_a_threshold_that_other_members_can_move_is_approved_only_knowingly(open_cluster, tmp_path):
    script, approval = tmp_path / "above.dml", tmp_path / "above.json"
    script.write_text('X = read("people")\nwrite(sum(X[, 1] * (X[, 3] > mean(X[, 3]))), "incomes")')
    approve = ["approve", "--dir", open_cluster.folder, script, "--out", approval]

    refusal = larkspur(*approve, check=False)
    assert refusal.returncode == 1 and "a comparison for line 2" in refusal.stderr and not approval.exists()

    assert "Another member can move it" in larkspur(*approve, "--trust-members").stdout
    with admitting_only(open_cluster, [approval]):
        expect.completes(open_cluster.run(script.read_text(), {}))


@pytest.mark.parametrize(
    ("body", "hazard"),
    [
        ('write(sum(a * X[, 1] * (b - mean(b))), "sum")', "a sum that mixes several columns"),
        ('if (mean(b) > 0.5) { a = X[, 9] <= 901 }; write(sum(a * X[, 1]), "sum")', "the choice of an aggregate"),
    ],
)
def test_what_shows_a_member_the_rows_between_two_groups_is_approved_only_knowingly(open_cluster, tmp_path, body, hazard):
    script, approval = tmp_path / "groups.dml", tmp_path / "groups.json"
    script.write_text('X = read("people"); a = X[, 9] <= 900; b = X[, 9] >= 900\n' + body)
    refusal = larkspur("approve", "--dir", open_cluster.folder, script, "--out", approval, check=False)
    assert refusal.returncode == 1 and f"{hazard} for line 2" in refusal.stderr and not approval.exists()


def test_an_approval_binds_the_seed_of_a_fold(open_cluster, tmp_path):
    script = 'X = read("people"); write(sum(X[, 1] * (fold(5, $seed) == 1)), "s")'
    with admitting_only(open_cluster, approve_all(open_cluster, [(script, {"seed": 7})], tmp_path)):
        expect.completes(open_cluster.run(script, {"seed": 7}))
        expect.fails(open_cluster.run(script, {"seed": 8}), "POLICY_DENIED")


def test_the_twins_of_an_approved_score_with_decimal_weights_are_admitted(open_cluster, tmp_path):
    jobs = [(SCORECARD, {"cut": cut}) for cut in (0.55, 0.6)]
    with admitting_only(open_cluster, approve_all(open_cluster, jobs, tmp_path)):
        clear, tied = open_cluster.run_all(jobs)
    expect.completes(clear)
    expect.fails(tied, "NUMERICALLY_UNSTABLE")
    ids = {clear.job["id"], tied.job["id"]}
    for site in open_cluster.sites:
        assert not [line for line in open_cluster.boundary_log(site) if line["job"] in ids and line["what"] == "NOT_ADMITTED"]


def test_the_twins_of_an_approved_sum_with_whole_weights_are_admitted(open_cluster, tmp_path):
    jobs = [(ROW_SUMS, {"unit": unit, "cut": cut}) for unit, cut in ((1, 6), (10, 0.65), (10, 0.6))]
    with admitting_only(open_cluster, approve_all(open_cluster, jobs, tmp_path, "--trust-members")):
        whole, clear, tied = open_cluster.run_all(jobs)
    expect.completes(whole)
    expect.completes(clear)
    expect.fails(tied, "NUMERICALLY_UNSTABLE")
    ids = {whole.job["id"], clear.job["id"], tied.job["id"]}
    for site in open_cluster.sites:
        assert not [line for line in open_cluster.boundary_log(site) if line["job"] in ids and line["what"] == "NOT_ADMITTED"]


def test_the_count_that_confirms_a_scaled_zero_is_admitted(open_cluster, tmp_path):
    with admitting_only(open_cluster, approve_all(open_cluster, [(SCALED_ZERO, {})], tmp_path)):
        outcome = expect.completes(open_cluster.run(SCALED_ZERO, {}, force={"gram": "centre"}))
    for site in open_cluster.sites:
        assert not [line for line in open_cluster.boundary_log(site) if line["job"] == outcome.job["id"] and line["what"] == "NOT_ADMITTED"]


@pytest.fixture(scope="module")
def book(tmp_path_factory):
    return LoanData.generate(tmp_path_factory.mktemp("book"), sum(LENDERS.values()), seed=1)


@pytest.fixture(scope="module")
def approving_consortium(book, tmp_path_factory):
    """So few rows would be too few for 14 lenders, so they are dealt to two, and the partners' to one."""
    folder = tmp_path_factory.mktemp("approving")
    for dataset in ("loans", "defaults", "margins", "exposures"):
        write_split(folder / "data", dataset, book[dataset], LENDERS)
    for dataset in ("bureau", "telco", "payroll"):
        write_split(folder / "data", dataset, book[dataset], {"partner": sum(LENDERS.values())})
    jobs = [(example(name), args) for name, (args, _) in EXAMPLES.items()]
    with running_cluster(folder / "run", folder / "data", rtt_ms=1) as cluster:
        with admitting_only(cluster, approve_all(cluster, jobs, folder, "--trust-members")):
            yield cluster


@pytest.mark.parametrize("name", EXAMPLES)
def test_an_example_runs_once_approved_under_several_plans(approving_consortium, book, name):
    args, answer = EXAMPLES[name]
    expected = answer(book)
    jobs = set()
    for force in PLANS:
        outcome = approving_consortium.run(example(name), args, force=force)
        expect.matches(outcome, **expected)
        jobs.add(outcome.job["id"])
    log = approving_consortium.boundary_log("small")
    assert not [line for line in log if line["job"] in jobs and line["what"] == "NOT_ADMITTED"]
