"""Lawful answers of the library that still tell of single borrowers."""

import json

import numpy as np
import pytest

from ..tools.test_library_parts import LATER, LOANS, ROWS, SEGMENTED, running_totals
from .conftest import small_cluster
from .marks import known_issue


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Its keys are even, so that new ones can go between them. Only short loans with large debts default."""
    folder = tmp_path_factory.mktemp("answers")
    loans = LOANS.assign(bad=LOANS.bad.where((LOANS.short == 0) | (LOANS.debt > 3500), 0)).rename(lambda key: 2 * key)
    for site, rows in {"north": loans.iloc[:3000], "south": loans.iloc[3000:]}.items():
        (folder / "data" / site).mkdir(parents=True)
        rows.to_csv(folder / "data" / site / "loans.csv", index_label="key")
    (folder / "policy.json").write_text(json.dumps(SEGMENTED))
    with small_cluster(folder, policy=folder / "policy.json") as cluster:
        yield cluster


def in_each_bin(more, fewer):
    """The rows and the total by which two answers differ, between the edges that both have."""
    return np.diff((more - fewer).dropna(), axis=0, prepend=0).round()


@known_issue("S12: the few rows that a segment has in a bin may have no default")
def test_two_cohorts_do_not_tell_that_a_borrower_has_not_defaulted(cluster):
    bins = in_each_bin(running_totals(cluster, "bad"), running_totals(cluster, "bad", where="short < 1"))

    told = sum(rows for rows, defaults in bins if defaults == 0)
    assert not told, f"{told} borrowers' labels were read"


@known_issue("S12: a site does not know which rows are new if their keys lie among the old")
def test_two_versions_do_not_tell_a_borrowers_income(cluster, tmp_path):
    before = running_totals(cluster)
    LATER[ROWS:].rename(lambda key: 2 * key - 1001).to_csv(tmp_path / "loans.csv", index_label="key")
    cluster.command("publish", "--append", "south", tmp_path)

    bins = in_each_bin(running_totals(cluster), before)
    told = [total for rows, total in bins if rows == 1 and total in set(LATER.income[ROWS:])]
    assert not told, f"{len(told)} borrowers' incomes were read"
