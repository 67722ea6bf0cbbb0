"""The commands of the local cluster, and the analyst's commands against it."""

import json
import os
import re
import shutil
import signal
import subprocess
import time

import numpy as np
import pytest

from ...harness.cluster import eventually, running_cluster
from ...harness.command import ROOT, larkspur
from ...harness.data import write_split

SITES = {"north": 300, "south": 200}
VALUES = np.random.default_rng(7).normal(size=(500, 20))
TARGET = VALUES[:, :1] + np.random.default_rng(8).normal(size=(500, 1))
SUM_OF_SQUARES = ("write(colSums(read($X) ^ 2), $B)", {"X": "loans", "B": "sums"})


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Its data is deleted once it is up: the sites must not need the originals again."""
    folder = tmp_path_factory.mktemp("with space")
    write_split(folder / "data", "loans", VALUES, SITES)
    write_split(folder / "data", "margins", TARGET, SITES)
    with running_cluster(folder / "run", folder / "data", rtt_ms=5) as running:
        shutil.rmtree(folder / "data")
        yield running


def processes_of(cluster) -> list[str]:
    listing = subprocess.run(["ps", "-A", "-ww", "-o", "args="], capture_output=True, text=True, check=True).stdout
    return [line for line in listing.splitlines() if str(cluster.folder.resolve()) in line]


def run(cluster, tmp_path, script, *args):
    (tmp_path / "script.dml").write_text(script)
    return larkspur("run", "--dir", cluster.folder, "script.dml", *args, cwd=tmp_path, check=False)


def assert_answers(cluster):
    np.testing.assert_allclose(cluster.run(*SUM_OF_SQUARES).outputs["sums"], [(VALUES**2).sum(axis=0)], rtol=1e-12)


def test_the_readmes_first_script_saves_the_right_coefficients(cluster, tmp_path):
    script = re.search(r"```r\n(.*?)```", (ROOT / "README.md").read_text(), re.DOTALL).group(1)
    done = run(cluster, tmp_path, script, "X=loans", "Y=margins", "reg=0.1", "B=beta")
    assert done.returncode == 0, done.stderr
    assert done.stdout.startswith("root mean squared error")
    expected = np.linalg.solve(VALUES.T @ VALUES + 0.1 * np.eye(20), VALUES.T @ TARGET)
    saved = np.loadtxt(tmp_path / "beta.csv", ndmin=2)
    assert np.linalg.norm(saved - expected) <= 1e-9 * np.linalg.norm(expected)


@pytest.mark.parametrize(
    "line, code, exit_code",
    [("y = (", "SCRIPT_ERROR", 3), ("print(toString(X[1, ]))", "ROW_DATA_RELEASE", 4)],
)
def test_a_failure_has_its_own_exit_code_and_is_json_on_request(cluster, tmp_path, line, code, exit_code):
    done = run(cluster, tmp_path, f"X = read($X)\n{line}", "X=loans", "--json")
    assert done.returncode == exit_code
    assert json.loads(done.stdout)["error"]["code"] == code
    assert f"{code} at line 2" in done.stderr


@pytest.mark.parametrize("locale", ["C", "xx_XX.UTF-8"])
def test_arguments_and_names_beyond_ascii_survive_a_locale_that_lacks_them(cluster, tmp_path, monkeypatch, locale):
    monkeypatch.setenv("LC_ALL", locale)
    done = run(cluster, tmp_path, 'write($city == "Zürich", "größe")', "city=Zürich")
    assert done.returncode == 0, done.stderr
    assert (tmp_path / "größe.csv").read_text() == "1.0\n"


def test_a_detached_job_is_listed_and_fetched(cluster, tmp_path):
    job = run(cluster, tmp_path, "write(matrix(7, 1, 2), $B)", "B=sevens", "--detach").stdout.strip()
    larkspur("fetch", "--dir", cluster.folder, job, cwd=tmp_path)
    assert (tmp_path / "sevens.csv").read_text() == "7.0,7.0\n"
    assert re.search(f"{job} +COMPLETED", larkspur("jobs", "--dir", cluster.folder).stdout)


def test_a_cut_site_sends_nothing_until_it_is_healed(cluster):
    cluster.command("cut", "north")
    try:
        before = cluster.links()
        eventually(lambda: cluster.links()["south"]["sent"] > before["south"]["sent"], 60, "a heartbeat")
        time.sleep(2)
        assert cluster.links()["north"] == before["north"]
    finally:
        cluster.command("heal", "north")
    assert_answers(cluster)


def test_a_site_starts_on_an_empty_disk(cluster):
    old = cluster.nodes["south"]
    cluster.kill("south")
    shutil.rmtree(old["dir"], ignore_errors=True)
    cluster.command("start", "south")
    assert cluster.nodes["south"]["pid"] != old["pid"]
    assert_answers(cluster)


def test_down_ends_even_a_paused_node_and_up_brings_everything_back(cluster):
    before = cluster.description
    assert len(processes_of(cluster)) >= 4
    os.kill(before["nodes"]["north"]["pid"], signal.SIGSTOP)
    cluster.command("down")
    assert processes_of(cluster) == []
    cluster.command("up")
    assert cluster.description["tokens"] == before["tokens"]
    assert_answers(cluster)
