import larkspur
import pytest

from ...harness.cluster import running_cluster
from . import badly_scaled, credit


@pytest.fixture(scope="module")
def named(tmp_path_factory, request):
    """Three sites with named columns. A module that kills a coordinator asks for more with COORDINATORS."""
    folder = tmp_path_factory.mktemp("named")
    badly_scaled.write(folder / "data")
    coordinators = getattr(request.module, "COORDINATORS", 1)
    with running_cluster(folder / "run", folder / "data", rtt_ms=10, coordinators=coordinators) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def client(named):
    return larkspur.connect(named.folder)


@pytest.fixture(scope="package")
def credit_cluster(tmp_path_factory, request):
    folder, option = tmp_path_factory.mktemp("credit"), request.config.getoption
    book = credit.write(folder / "data", option("--credit-rows"), option("--all-lenders"))
    with running_cluster(folder / "run", folder / "data", rtt_ms=option("--rtt-ms")) as cluster:
        yield cluster, book
        assert cluster.failed_audits() == {}


@pytest.fixture(scope="package")
def lenders(credit_cluster):
    return larkspur.connect(credit_cluster[0].folder)


@pytest.fixture(scope="package")
def pooled(credit_cluster):
    return credit_cluster[1]
