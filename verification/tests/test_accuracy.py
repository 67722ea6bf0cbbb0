"""Promise 1. `--sweep 583 --scripts 2000 -s` runs both suites in full, and prints how the jobs fall."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from ..accuracy.case import Verdict, bands, write_tables
from ..accuracy.programs import generated
from ..accuracy.sweep import sweep
from ..harness.cluster import running_cluster
from ..harness.command import larkspur
from ..harness.error import TOLERANCE, worst_error


def judged(cases, folder) -> list[Verdict]:
    write_tables(cases, folder / "data")
    with running_cluster(folder / "run", folder / "data", rtt_ms=1) as cluster:
        outcomes = cluster.run_all([(case.script, case.args) for case in cases])
        assert cluster.failed_audits() == {}
    verdicts = list(map(Verdict.of, cases, outcomes))
    print("", *bands(verdicts), sep="\n")
    return verdicts


def assert_none(verdicts):
    assert not verdicts, f"{len(verdicts)} jobs:\n" + "\n".join(map(str, verdicts))


@pytest.fixture(scope="module")
def swept(request, tmp_path_factory, seed):
    return judged(sweep(request.config.getoption("--sweep"), seed), tmp_path_factory.mktemp("sweep"))


@pytest.fixture(scope="module")
def scripts(request, tmp_path_factory, seed):
    return judged(generated(request.config.getoption("--scripts"), seed), tmp_path_factory.mktemp("scripts"))


def test_the_sweep_holds_both_stable_and_unstable_jobs(swept):
    sensitivities = np.array([verdict.sensitivity for verdict in swept])
    assert np.mean(sensitivities < 1e-12) > 0.3 and np.mean(sensitivities > TOLERANCE) > 0.15


def test_no_result_of_the_sweep_is_wrong(swept):
    assert_none([verdict for verdict in swept if verdict.wrong])


def test_no_job_of_the_sweep_fails_without_a_named_reason(swept):
    assert_none([verdict for verdict in swept if verdict.broken])


def test_no_job_of_the_sweep_that_is_stable_in_numpy_is_refused(swept):
    assert_none([verdict for verdict in swept if verdict.refused_though_stable])


def test_random_scripts_agree_with_numpy_or_are_refused_by_name(scripts):
    assert_none([verdict for verdict in scripts if verdict.wrong or verdict.broken])


def test_nine_in_ten_random_scripts_complete(scripts):
    refused = [verdict for verdict in scripts if not verdict.outcome.completed]
    print(*refused, sep="\n")
    assert len(refused) <= 0.1 * len(scripts)


def test_a_sample_of_random_scripts_agrees_with_the_pooled_run(scripts, tmp_path):
    sample = [verdict for verdict in scripts if verdict.outcome.completed][::10]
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
