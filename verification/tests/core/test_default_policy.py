"""Rows that Larkspur did not generate meet any script only if their owner wrote "*"."""

import json

import numpy as np
import pytest

from ...harness.cluster import ANY_SCRIPT, Cluster, eventually, running_cluster
from ...harness.command import larkspur
from ...harness.data import write_split

VALUES = np.random.default_rng(7).normal(size=(500, 3))
OWN_SCRIPT = 'X = read($X); write(mean(X[, 1]), "mean")'


@pytest.fixture
def data(tmp_path):
    write_split(tmp_path / "data", "book", VALUES, {"north": 300, "south": 200})
    return tmp_path / "data"


def admits_own_script(cluster, dataset="book", **options):
    outcome = cluster.run(OWN_SCRIPT, {"X": dataset}, **options)
    if not outcome.completed:
        assert outcome.error["code"] == "POLICY_DENIED"
        assert "larkspur approve" in outcome.error["hint"]
    return outcome.completed


def as_format_1(cluster):
    """A folder of that format has no file to say so, and its default policy admits any script."""
    (cluster.folder / "format").unlink()
    for site in cluster.sites:
        (cluster.folder / "nodes" / site / "policy.json").write_text(ANY_SCRIPT.read_text())


def test_own_files_admit_the_library_and_what_their_owner_adds(tmp_path, data):
    with running_cluster(tmp_path / "run", data, rtt_ms=0, policy=None) as cluster:
        assert not admits_own_script(cluster)
        assert cluster.run("library:count", {"data": "book", "columns": "c1"}).completed

        (tmp_path / "own.dml").write_text(OWN_SCRIPT)
        larkspur("approve", "--dir", cluster.folder, tmp_path / "own.dml", "X=book", "--out", tmp_path / "own.json")
        policy = json.loads(ANY_SCRIPT.read_text()) | {"scripts": ["library", "own.json"]}
        (tmp_path / "policy.json").write_text(json.dumps(policy))
        cluster.command("up", "--policy", tmp_path / "policy.json")
        assert admits_own_script(cluster)


def test_the_old_default_is_closed_once_and_the_owners_word_then_stands(tmp_path, data):
    with running_cluster(tmp_path / "run", data, rtt_ms=0) as cluster:
        cluster.command("down")
        as_format_1(cluster)
        assert "now admits only the library" in cluster.command("up").stderr
        assert not admits_own_script(cluster)

        cluster.command("up", "--policy", ANY_SCRIPT)
        cluster.command("down")
        cluster.command("up")
        assert admits_own_script(cluster)


def test_a_site_with_generated_rows_is_closed_by_either_way_of_publishing(tmp_path, data):
    cluster = Cluster(tmp_path / "run")
    try:
        cluster.command("up", "--rows", 20_000, "--rtt-ms", 0, "--analysts", 1)
        assert admits_own_script(cluster, "loans")

        cluster.command("publish", "lender-01", data / "north")
        assert not admits_own_script(cluster)
        write_split(tmp_path / "more", "other", VALUES, {"south": 500})
        larkspur("publish", cluster.folder / "nodes" / "lender-02" / "config.json", tmp_path / "more" / "south")
        eventually(lambda: "other" in larkspur("datasets", "--dir", cluster.folder).stdout, 60, "the announcement")
        assert not admits_own_script(cluster, "other")
        assert cluster.run("library:count", {"data": "book", "columns": "c1"}).completed

        as_format_1(cluster)
        assert "running nodes are of an earlier release" in cluster.command("up").stderr
        assert not admits_own_script(cluster)
        assert admits_own_script(cluster, "loans", sites=["lender-03", "lender-04"])
    finally:
        cluster.command("down", check=False)
