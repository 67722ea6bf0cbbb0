"""Promise 1. `--sweep 583 --scripts 2000 -s` runs both suites in full, and prints how the jobs fall."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import numpy as np
import pytest

from .case import Verdict, bands, write_tables
from .edges import edges
from .programs import generated
from .sweep import sweep
from ...harness.cluster import running_cluster
from ...harness.command import larkspur
from ...harness.error import TOLERANCE, worst_error

# Which plan is cheapest depends on the links and the load, so each must be as safe as the one chosen here.
FORCED = [
    {"gram": "centre", "rows": "fuse"},
    {"gram": "sites", "rows": "keep"},
    {"gram": "scan", "rows": "keep"},
    {"planner": "naive"},
]


@contextmanager
def suite(request, folder, cases):
    """Gives a function that runs and judges a slice of the cases, under the options of a submission."""
    write_tables(cases, folder / "data")
    with running_cluster(folder / "run", folder / "data", rtt_ms=request.config.getoption("--rtt-ms")) as cluster:

        def judged(part=slice(None), **options) -> list[Verdict]:
            outcomes = cluster.run_all([(case.script, case.args) for case in cases[part]], **options)
            verdicts = list(map(Verdict.of, cases[part], outcomes))
            print("", *bands(verdicts), sep="\n")
            return verdicts

        yield judged
        assert cluster.failed_audits() == {}


def assert_none(verdicts):
    assert not verdicts, f"{len(verdicts)} jobs:\n" + "\n".join(map(str, verdicts))


@pytest.fixture(scope="module")
def run_sweep(request, tmp_path_factory, seed):
    with suite(request, tmp_path_factory.mktemp("sweep"), sweep(request.config.getoption("--sweep"), seed)) as run:
        yield run


@pytest.fixture(scope="module")
def run_scripts(request, tmp_path_factory, seed):
    cases = generated(request.config.getoption("--scripts"), seed)
    with suite(request, tmp_path_factory.mktemp("scripts"), cases) as run:
        yield run


@pytest.fixture(scope="module")
def run_edges(request, tmp_path_factory, seed):
    with suite(request, tmp_path_factory.mktemp("edges"), edges(seed)) as run:
        yield run


@pytest.fixture(scope="module")
def swept(run_sweep):
    return run_sweep()


@pytest.fixture(scope="module")
def scripts(run_scripts):
    return run_scripts()


def test_the_sweep_holds_both_stable_and_unstable_jobs(swept):
    sensitivities = np.array([verdict.sensitivity for verdict in swept])
    assert np.mean(sensitivities < 1e-12) > 0.3 and np.mean(sensitivities > TOLERANCE) > 0.15


def test_no_result_of_the_sweep_is_wrong(swept):
    assert_none([verdict for verdict in swept if verdict.wrong])


def test_no_job_of_the_sweep_fails_without_a_named_reason(swept):
    assert_none([verdict for verdict in swept if verdict.broken])


def test_no_job_of_the_sweep_that_is_stable_in_numpy_is_refused(swept):
    assert_none([verdict for verdict in swept if verdict.refused_though_stable])


@pytest.mark.parametrize("plan", range(len(FORCED)), ids=lambda plan: "-".join(FORCED[plan].values()))
def test_no_forced_plan_gives_the_sweep_a_wrong_result(run_sweep, plan):
    verdicts = run_sweep(slice(plan % 2, None, 2), force=FORCED[plan])
    print(*(verdict for verdict in verdicts if verdict.refused_though_stable), sep="\n")
    assert_none([verdict for verdict in verdicts if verdict.wrong or verdict.broken])


@pytest.mark.parametrize("force", [{}, *FORCED[:2]], ids=lambda force: "-".join(force.values()) or "chosen")
def test_scripts_at_the_edges_of_arithmetic_are_right_or_refused(run_edges, force):
    verdicts = run_edges(force=force)
    assert_none([verdict for verdict in verdicts if verdict.wrong or verdict.broken])
    # What vanishes has no answer in doubles, and a large offset leaves just about nine digits.
    plain = [verdict for verdict in verdicts if verdict.case.family not in ("vanishing", "offsets")]
    assert_none([verdict for verdict in plain if verdict.refused_though_stable])


def test_random_scripts_agree_with_numpy_or_are_refused_by_name(scripts):
    assert_none([verdict for verdict in scripts if verdict.wrong or verdict.broken])


def test_nine_in_ten_random_scripts_complete(scripts):
    refused = [verdict for verdict in scripts if not verdict.outcome.completed]
    print(*refused, sep="\n")
    assert len(refused) <= 0.1 * len(scripts)


@pytest.mark.parametrize("plan", range(len(FORCED)), ids=lambda plan: "-".join(FORCED[plan].values()))
def test_no_forced_plan_gives_a_random_script_a_wrong_result(run_scripts, plan):
    verdicts = run_scripts(slice(plan, None, len(FORCED)), force=FORCED[plan])
    assert_none([verdict for verdict in verdicts if verdict.wrong or verdict.broken])


def test_a_sample_of_random_scripts_agrees_with_the_pooled_run(scripts, tmp_path):
    sample = [verdict for verdict in scripts if verdict.outcome.completed][:: max(10, len(scripts) // 50)]
    write_tables([verdict.case for verdict in sample], tmp_path / "data")

    def disagrees(verdict):
        folder = tmp_path / verdict.case.title
        folder.mkdir()
        (folder / "script.dml").write_text(verdict.case.script)
        args = [f"{name}={value}" for name, value in verdict.case.args.items()]
        larkspur("run", "--pooled", tmp_path / "data", "script.dml", *args, cwd=folder)
        pooled = {file.stem: np.loadtxt(file, delimiter=",", ndmin=2) for file in folder.glob("*.csv")}
        return worst_error(pooled, verdict.outcome.outputs) > TOLERANCE

    with ThreadPoolExecutor(4) as threads:
        assert_none([verdict for verdict, differs in zip(sample, threads.map(disagrees, sample)) if differs])
    assert sample
