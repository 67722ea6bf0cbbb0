"""Lawful answers of the library that still tell of single borrowers."""

import json

import numpy as np
import pytest

from ..tools.test_library_parts import LOANS, SEGMENTED, call, running_totals
from .conftest import small_cluster
from .marks import known_issue


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Of its short loans, only those with large debts default."""
    folder = tmp_path_factory.mktemp("answers")
    loans = LOANS.assign(bad=LOANS.bad.where((LOANS.short == 0) | (LOANS.debt > 3500), 0))
    for site, rows in {"north": loans.iloc[:3000], "south": loans.iloc[3000:]}.items():
        (folder / "data" / site).mkdir(parents=True)
        rows.to_csv(folder / "data" / site / "loans.csv", index_label="key")
    (folder / "policy.json").write_text(json.dumps(SEGMENTED))
    with small_cluster(folder, policy=folder / "policy.json") as cluster:
        yield cluster


def in_each_bin(more, fewer):
    """The rows and the total by which two answers differ, between the edges that both have."""
    return np.diff((more - fewer).dropna(), axis=0, prepend=0).round()


def running_defaults(cluster, **args):
    """A label that is taken for a number needs no 50 events in a bin."""
    totals = running_totals(cluster, **args)
    args |= {"columns": "debt", "label": "bad"}
    prepared = call(cluster, "prepare", encodings="1", bins="1000", **args).job["id"]
    *slopes, first = call(cluster, "ridge", model=f"job:{prepared}", alpha=0, **args).outputs["coefficients"][:, 0]
    return totals.assign(total=np.cumsum(np.diff(totals.rows, prepend=0) * (first + np.array([0, *slopes]))))


@known_issue(
    "S12: the few rows that a segment has in a bin may have no default",
    symptom="labels were read",
)
def test_two_cohorts_do_not_tell_that_a_borrower_has_not_defaulted(cluster):
    bins = in_each_bin(running_defaults(cluster), running_defaults(cluster, where="short < 1"))

    told = sum(rows for rows, defaults in bins if defaults == 0)
    assert not told, f"{told} borrowers' labels were read"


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
