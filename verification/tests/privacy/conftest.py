"""A tapped cluster, on which every script is run once for each plan, and another for the tests that leak on purpose."""

import pytest

from ...harness.cluster import running_cluster
from . import people
from .corpus import HOSTILE, LAWFUL
from .tap import tapped

# The first round meets cold sites. The others follow the lawful scripts, which leave X'X in every cache.
PLANS = {
    "cold": {},
    "cached": {},
    "scan": {"gram": "scan", "rows": "keep"},
    "sites": {"gram": "sites", "rows": "recompute"},
    "centre": {"gram": "centre"},
}


def _people_cluster(folder):
    people.write(folder / "data")
    with running_cluster(folder / "run", folder / "data", rtt_ms=1) as running:
        yield running
        assert running.failed_audits() == {}


@pytest.fixture(scope="package")
def cluster(tmp_path_factory):
    yield from _people_cluster(tmp_path_factory.mktemp("tapped"))


@pytest.fixture(scope="package")
def open_cluster(tmp_path_factory):
    yield from _people_cluster(tmp_path_factory.mktemp("open"))


@pytest.fixture(scope="package")
def tap(cluster):
    with tapped(cluster) as running:
        yield running


@pytest.fixture(scope="package")
def outcomes(cluster, tap):
    """By script, and then by plan."""
    scripts = [*HOSTILE.values(), *LAWFUL.values()]
    ended = {script.name: {} for script in scripts}
    for plan, force in PLANS.items():
        for script, outcome in zip(scripts, cluster.run_all([(each.text, {}) for each in scripts], force=force)):
            ended[script.name][plan] = outcome
    return ended
