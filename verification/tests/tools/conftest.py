import larkspur
import pytest

from ...harness.cluster import running_cluster
from . import badly_scaled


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
