"""The Python client, on three sites and three coordinators."""

import re
import shutil
import subprocess
import sys

import larkspur
import numpy as np
import pytest
from larkspur import errors
from numpy.testing import assert_allclose

from ...harness.cluster import eventually
from ...harness.command import ROOT
from .badly_scaled import LOANS, OUTCOMES, SPLIT

COORDINATORS = 3

MEANS = "write(t(colMeans(read($X))) * $times, $M)"

# Each iteration takes a round trip.
LOOP = """
y = read("outcomes")[, 1]
w = 0
for (i in 1:$iterations) w = w + 0.01 + mean(sin(y + w)) / 1000
write(w, "w")
"""


def test_it_installs_with_no_package_index(tmp_path):
    source = shutil.copytree(ROOT / "python", tmp_path / "source")
    offline = ["--no-index", "--no-deps", "--no-build-isolation"]
    pip = [sys.executable, "-m", "pip", "install", *offline, "--target", tmp_path, source]
    subprocess.run(pip, check=True, capture_output=True)
    assert (tmp_path / "larkspur" / "scripts" / "ridge.dml").exists()
    subprocess.run([sys.executable, "-c", "import larkspur"], check=True, cwd=tmp_path)


def test_every_code_has_a_class_and_a_remedy():
    api = next((ROOT / "coordinator" / "src").rglob("openapi.yaml")).read_text()
    codes = set(re.findall(r"[A-Z_]+", re.search(r"enum: \[(SCRIPT_ERROR[^]]*)]", api)[1]))
    assert {kind.code for kind in errors.LarkspurError.__subclasses__()} == codes
    assert set(re.findall(r"^### `([A-Z_]+)`", (ROOT / "docs" / "errors.md").read_text(), re.MULTILINE)) == codes


def test_a_result_has_labels_and_provenance(client):
    loans = client.datasets()["loans"]
    assert {holding.site: holding.rows for holding in loans.federation_map} == SPLIT

    result = client.run(MEANS, {"X": "loans", "times": np.int64(2), "M": "out/a mean?"})
    assert_allclose(result.frame("out/a mean?", index=loans.columns)[0][LOANS.columns], 2 * LOANS.mean(), rtol=1e-12)
    assert result.versions == {holding.site: holding.version for holding in loans.federation_map}
    assert 0 < result.estimated_error["out/a mean?"] <= 1e-9
    assert client.jobs(limit=1)[0].id == result.job_id


def test_results_are_arrays_without_pandas(client, monkeypatch):
    result = client.run(MEANS, {"X": "loans", "times": 1, "M": "means"})
    monkeypatch.setitem(sys.modules, "pandas", None)
    means = result.frame("means", index=LOANS.columns, columns=["mean"])
    assert isinstance(means, np.ndarray)
    heading, *lines = (line.rsplit(maxsplit=1) for line in str(means).splitlines())
    assert heading == ["mean"]
    assert {name: float(value) for name, value in lines} == pytest.approx(dict(LOANS.mean()), rel=1e-5)
    assert "mean" not in str(means[:2])


def test_a_file_is_explained(client, tmp_path):
    (tmp_path / "loop.dml").write_text(LOOP)
    plan = client.explain(str(tmp_path / "loop.dml"), {"iterations": 7})
    # One more pins the versions, and in the last the sites vouch for what they read.
    assert plan.estimate["round_trips"] == 7 + 2
    assert "push-down" in repr(plan)


def test_errors_are_raised_by_kind_with_their_line(client, named):
    with pytest.raises(errors.RowDataRelease, match=r"line 2: print\(toString\(X\)\)") as refused:
        client.submit('X = read("loans")\nprint(toString(X))')
    assert refused.value.job_id is None
    with pytest.raises(errors.TooFewRows, match="line 2") as failed:
        client.run('X = read("loans")\nwrite(max(X[, 1]), "most")')
    assert client.job(failed.value.job_id).status().state == "FAILED"
    with pytest.raises(errors.NotFound):
        larkspur.connect(named.folder, analyst="analyst-002").job(failed.value.job_id).status()
    with pytest.raises(errors.Unauthorized):
        larkspur.connect(named.folder, token="guess").datasets()


def test_a_jobs_id_finds_it_in_the_log_of_every_node_that_served_it(client, named):
    with pytest.raises(errors.TooFewRows) as failed:
        client.run('write(max(read("loans")[, 1]), "most")')

    def told_by(node):
        log = (named.folder / "nodes" / node / "output.log").read_text()
        return " ".join(re.findall(rf"job {failed.value.job_id}: (.*)", log))

    assert "accepted from analyst-001" in told_by(named.leader())
    for site in SPLIT:
        eventually(lambda: re.search("attempt 1 of analyst-001 opened.*closed", told_by(site)), 60, f"{site}'s log")
    assert any("refused as" in told_by(site) for site in SPLIT)


def test_coordinators_that_are_absent_or_untrusted_are_reported(named):
    with pytest.raises(errors.Unavailable, match="no coordinator answers"):
        larkspur.connect(api="https://127.0.0.1:1", token="t", patience=0.3).datasets()
    with pytest.raises(errors.Unavailable, match="is not trusted"):
        larkspur.connect(api=named.description["api"], token="t").datasets()


def test_a_long_job_shows_progress_and_an_interrupt_cancels_it(client, capsys):
    job = client.submit(LOOP, {"iterations": 15_000}, request_id="long")
    assert client.submit(LOOP, {"iterations": 15_000}, request_id="long").id == job.id

    def progress_while_waiting():
        with pytest.raises(TimeoutError):
            job.result(timeout=3, progress=True)
        return re.search(r"round trip \d+", capsys.readouterr().err)

    eventually(progress_while_waiting, 60, "a line of progress")
    job.cancel()

    def interrupt(status):
        raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt):
        client.run(LOOP, {"iterations": 15_000}, progress=interrupt)
    with pytest.raises(errors.Cancelled):
        client.jobs(limit=1)[0].result()


@pytest.mark.parametrize("iterations, trips_before", [(250, 0), (600, 500)], ids=["at the start", "late"])
def test_a_failover_is_invisible(client, named, iterations, trips_before):
    """A job that has stored nothing yet may start a new attempt. A later one must not."""
    leader = eventually(named.leader, 60, "a leader")
    victims = [leader]

    def kill_the_leader_once(status):
        if status.state == "RUNNING" and status.stats["round_trips"] >= trips_before and victims:
            named.kill(victims.pop())

    result = client.run(LOOP, {"iterations": iterations}, progress=kill_the_leader_once)
    w = 0
    for _ in range(iterations):
        w = w + 0.01 + np.sin(OUTCOMES.margin + w).mean() / 1000
    assert result["w"].item() == pytest.approx(w, rel=1e-9)
    assert not victims
    assert client.job(result.job_id).status().attempt == 1 or not trips_before
    named.command("start", leader)
