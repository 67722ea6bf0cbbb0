"""The difference of two lawful answers in bins tells nothing of single borrowers."""

import numpy as np
import pytest

from .books import cluster_of
from .test_library_parts import LOANS, SEGMENTED, call, running_totals

# Of the short loans, only those with large debts default.
BOOK = LOANS.assign(bad=LOANS.bad.where((LOANS.short == 0) | (LOANS.debt > 3500), 0))


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with cluster_of(tmp_path_factory.mktemp("two"), {"north": BOOK[:6000], "south": BOOK[6000:]}, SEGMENTED) as cluster:
        yield cluster


def in_each_bin(more, fewer):
    """The rows and the total by which two answers differ, between the edges that both have."""
    return np.diff((more - fewer).dropna(), axis=0, prepend=0).round()


def running_defaults(cluster, **args):
    """In the bins that the fit keeps. None if it is refused."""
    totals = running_totals(cluster, **args)
    args |= {"columns": "debt", "label": "bad"}
    prepared = call(cluster, "prepare", encodings="1", bins="1000", **args).job["id"]
    fit = cluster.run("library:ridge", args | {"data": "loans", "model": f"job:{prepared}", "alpha": 0}, timeout=120)
    if not fit.completed:
        assert fit.error["code"] == "TOO_FEW_ROWS"
        return None
    totals = totals.loc[[*np.split(fit.outputs["model_encoding"], 2)[0][:-1, 2], np.inf]]
    *slopes, first = fit.outputs["coefficients"][:, 0]
    return totals.assign(total=np.cumsum(np.diff(totals.rows, prepend=0) * (first + np.array([0, *slopes]))))


def test_two_cohorts_do_not_tell_that_a_borrower_has_not_defaulted(cluster):
    everybody, long = running_defaults(cluster), running_defaults(cluster, where="short < 1")

    if everybody is not None and long is not None:
        rows, defaults = in_each_bin(everybody, long).T
        assert not [count for count in (*rows, *defaults, *(rows - defaults)) if 0 < count < 50], "labels were read"


def test_no_version_only_drops_rows(cluster, tmp_path):
    before = running_totals(cluster)
    BOOK[6060:].to_csv(tmp_path / "loans.csv", index_label="key")

    assert "whole book: still serving" in cluster.command("publish", "--allow-dropped-rows", "south", tmp_path).stdout
    assert not in_each_bin(before, running_totals(cluster)).any()
