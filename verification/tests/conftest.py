"""Two clusters serve most tests: the 17 sites of the stand-in, and four sites with small tables."""

import shutil

import pytest

from ..harness.cluster import running_cluster
from ..harness.data import LoanData
from . import small_tables


@pytest.fixture(scope="session")
def seed(request):
    return request.config.getoption("--seed")


@pytest.fixture(scope="session")
def book(request, tmp_path_factory, seed):
    folder = tmp_path_factory.mktemp("book")
    yield LoanData.generate(folder, request.config.getoption("--rows"), seed)
    shutil.rmtree(folder)


@pytest.fixture(scope="session")
def consortium(request, tmp_path_factory, book):
    folder = tmp_path_factory.mktemp("consortium")
    with running_cluster(folder, book.sites, rtt_ms=request.config.getoption("--rtt-ms")) as cluster:
        yield cluster
        assert cluster.failed_audits() == {}
        state = [node["dir"] for node in cluster.nodes.values()]
    # It is a second copy of the data. The nodes' output stays, to explain a failure.
    for node in state:
        shutil.rmtree(node)


@pytest.fixture(scope="session")
def small(tmp_path_factory):
    folder = tmp_path_factory.mktemp("small")
    small_tables.write(folder / "data")
    with running_cluster(folder / "run", folder / "data", rtt_ms=1) as cluster:
        yield cluster
        assert cluster.failed_audits() == {}
