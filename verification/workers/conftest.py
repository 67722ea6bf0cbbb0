"""One cluster serves all these tests: two lenders of the loan book, of which the larger has three workers."""

import shutil

import pytest

from ..harness.cluster import running_cluster
from ..harness.data import LoanData
from .site import SITE, WORKERS, SparkSite

ROWS = 40_000
LENDERS = {SITE: 0.24, "lender-02": 0.16}


@pytest.fixture(scope="session")
def data(tmp_path_factory):
    folder = tmp_path_factory.mktemp("book")
    data = LoanData.generate(folder, ROWS, seed=1)
    for site in data.sites.iterdir():
        if site.name not in LENDERS:
            shutil.rmtree(site)
    yield data
    shutil.rmtree(folder)


@pytest.fixture(scope="session")
def book(data):
    """The two lenders hold the book's first rows."""
    rows = round(ROWS * sum(LENDERS.values()))
    return {file.stem: data[file.stem][:rows] for file in data.pooled.glob("*.npy")}


@pytest.fixture(scope="session")
def spark(tmp_path_factory, data):
    folder = tmp_path_factory.mktemp("workers")
    with running_cluster(folder, data.sites, rtt_ms=1, workers=f"{SITE}={len(WORKERS)}") as cluster:
        yield SparkSite(cluster)
        assert cluster.failed_audits() == {}
