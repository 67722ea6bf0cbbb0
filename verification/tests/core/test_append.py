"""Two lenders and a partner add a month."""

import json

import numpy as np
import pytest

from ...harness.cluster import eventually, running_cluster
from ...harness.command import larkspur
from ...harness.data import write_csv
from .. import expect

GRAM = 'X = read("loans"); write(t(X) %*% X, "xx"); write(t(X) %*% read("labels"), "xy")'
JOINED = 'write(t(read("loans")) %*% read("scores"), "xz")'
CELLS = np.random.default_rng(40).normal(3, 1, size=(20_000, 73))
COLUMNS = {"loans": slice(0, 70), "labels": slice(70, 71), "scores": slice(71, 73)}
OLD = {"north": np.arange(9_000), "south": np.arange(10_000, 10_500)}
NEW = {"north": np.arange(9_000, 9_200), "south": np.arange(10_500, 10_560)}


def write(folder, site, keys):
    rows = np.concatenate(list(keys.values())) if site == "bureau" else keys[site]
    for dataset in ["scores"] if site == "bureau" else ["loans", "labels"]:
        write_csv(folder / site / f"{dataset}.csv", rows, CELLS[rows, COLUMNS[dataset]])
    return folder / site


def assert_serves(cluster, *parts):
    rows = np.concatenate([keys for part in parts for keys in part.values()])
    x, y, z = (CELLS[rows, columns] for columns in COLUMNS.values())
    expect.matches(cluster.run(GRAM, {}), xx=x.T @ x, xy=x.T @ y)
    expect.matches(cluster.run(JOINED, {}), xz=x.T @ z)


@pytest.fixture(scope="module")
def growing(tmp_path_factory):
    folder = tmp_path_factory.mktemp("growing")
    for site in [*OLD, "bureau"]:
        write(folder / "data", site, OLD)
    with running_cluster(folder / "run", folder / "data", rtt_ms=1, allow_masked_joins=True) as cluster:
        yield cluster


def test_a_month_is_added_by_everyone_and_the_join_names_who_is_behind(growing, tmp_path):
    assert_serves(growing, OLD)
    few = write(tmp_path / "few", "south", {"south": NEW["south"][:40]})
    assert "TOO_FEW_ROWS" in growing.command("publish", "--append", "south", few, check=False).stderr
    for lender in NEW:
        growing.command("publish", "--append", lender, write(tmp_path, lender, NEW))

    behind = growing.run(JOINED, {})
    expect.fails(behind, "KEY_MISMATCH")
    assert "Ask bureau to add the borrowers that it lacks, which are at least 260," in json.dumps(behind.error)

    growing.command("publish", "--append", "bureau", write(tmp_path, "bureau", NEW))
    assert_serves(growing, OLD, NEW)

    growing.kill("north")
    growing.command("start", "north")
    again = larkspur("publish", "--append", growing.folder / "nodes" / "north" / "config.json", tmp_path / "north")
    assert again.stdout.count("it has these very rows already") == 2
    eventually(lambda: growing.is_ready("north"), 60, "north to serve again")
    assert_serves(growing, OLD, NEW)
