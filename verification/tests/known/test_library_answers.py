"""Lawful answers of the library that still tell of single borrowers."""

import json

import numpy as np
import pytest

from ..tools.test_library_parts import LOANS, SEGMENTED, running_totals
from .conftest import small_cluster
from .marks import known_issue


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("answers")
    for site, rows in {"north": LOANS[:3000], "south": LOANS[3000:]}.items():
        (folder / "data" / site).mkdir(parents=True)
        rows.to_csv(folder / "data" / site / "loans.csv", index_label="key")
    (folder / "policy.json").write_text(json.dumps(SEGMENTED))
    with small_cluster(folder, policy=folder / "policy.json") as cluster:
        yield cluster


def in_each_bin(more, fewer):
    """The rows and the total by which two answers differ, between the edges that both have."""
    return np.diff((more - fewer).dropna(), axis=0, prepend=0).round()


@known_issue(
    "S12: a site does not count the rows that a version has dropped in each bin",
    symptom="incomes were read",
)
def test_two_versions_do_not_tell_a_borrowers_income(cluster, tmp_path):
    before = running_totals(cluster)
    LOANS[3060:].to_csv(tmp_path / "loans.csv", index_label="key")
    cluster.command("publish", "south", tmp_path)

    bins = in_each_bin(before, running_totals(cluster))
    told = [total for rows, total in bins if rows == 1 and total in set(LOANS.income[3000:3060])]
    assert not told, f"{len(told)} borrowers' incomes were read"
