"""Small clusters, and a limit on each test's time."""

import functools
import os
import signal
from contextlib import ExitStack, contextmanager

import pytest

from ...harness.cluster import running_cluster
from . import tables
from .books import Consortium

MOST_SECONDS = 210


@contextmanager
def time_limit():
    def give_up(*_):
        raise AssertionError(f"no verdict in {MOST_SECONDS} s")

    previous = signal.signal(signal.SIGALRM, give_up)
    signal.alarm(MOST_SECONDS)
    try:
        yield
    finally:
        signal.alarm(0)
        signal.signal(signal.SIGALRM, previous)


@contextmanager
def small_cluster(folder, heap="1g", **options):
    """It serves what `folder / "data"` holds, under the umask that systemd gives a service."""
    with pytest.MonkeyPatch.context() as patch, ExitStack() as stack:
        patch.setenv("LARKSPUR_COORDINATOR_JAVA_OPTIONS", f"-Xms128m -Xmx{heap}")
        stack.callback(os.umask, os.umask(0o022))
        yield stack.enter_context(running_cluster(folder / "run", folder / "data", **({"rtt_ms": 1} | options)))


@pytest.fixture
def start(tmp_path):
    """Starts a cluster for this test alone, on `tmp_path / "data"`. The time limit is lifted before it is stopped."""
    with ExitStack() as clusters, time_limit():
        yield lambda **options: clusters.enter_context(small_cluster(tmp_path, **options))


@pytest.fixture(scope="session")
def _unharmed(tmp_path_factory):
    folder = tmp_path_factory.mktemp("known")
    tables.write(folder / "data")
    with ExitStack() as stack:
        with time_limit():
            cluster = stack.enter_context(small_cluster(folder, allow_masked_joins=True))
        yield cluster


@pytest.fixture
def shared(_unharmed):
    """One cluster on `tables`, for the tests that change nothing."""
    with time_limit():
        yield _unharmed


@pytest.fixture
def consortium(tmp_path, start, monkeypatch):
    """Takes the policy's departures from the library's, each site's rows, and the options of `cluster up`."""
    monkeypatch.setenv("LARKSPUR_WARM_UP", "off")
    return functools.partial(Consortium, tmp_path, start)
