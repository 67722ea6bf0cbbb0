"""The link between two sites fails, while the coordinator hears both. Each test waits for over two minutes."""

import time
from contextlib import ExitStack, contextmanager

import numpy as np
import pytest

from ...harness.api import ENDED
from ...harness.cluster import eventually, running_cluster
from ...harness.data import key_of, write_csv, write_split
from ...harness.relay import interpose


@contextmanager
def relayed(cluster, site, partner):
    """Restarts the site, which from then on dials the partner through a relay."""
    relay = interpose(cluster, site, partner)
    with relay.listener:
        cluster.kill(site)
        eventually(lambda: cluster.command("start", site, check=False).returncode == 0, 30, f"{site} to start")
        eventually(lambda: cluster.is_ready(site), 60, f"{site} to serve")
        yield relay


@pytest.fixture
def start(tmp_path, monkeypatch):
    """Starts a cluster for this test alone, on `tmp_path / "data"`."""
    monkeypatch.setenv("LARKSPUR_COORDINATOR_JAVA_OPTIONS", "-Xms128m -Xmx1g")
    with ExitStack() as clusters:
        yield lambda: clusters.enter_context(
            running_cluster(tmp_path / "run", tmp_path / "data", rtt_ms=1, allow_masked_joins=True)
        )


def test_a_broken_link_fails_its_products_on_time_and_holds_up_no_others(start, tmp_path):
    random, keys = np.random.default_rng(7), key_of(np.arange(4000))
    write_split(tmp_path / "data", "loans", random.uniform(20_000, 90_000, (4000, 1)), {"north": 2000, "south": 2000})
    write_csv(tmp_path / "data" / "partner" / "bureau.csv", keys, random.uniform(2, 8, (4000, 2)))
    write_csv(tmp_path / "data" / "telco" / "calls.csv", keys, random.uniform(2, 8, (4000, 2)))
    cluster = start()
    over_the_link = 'write(t(max(read("loans")[, 1], $floor)) %*% read("bureau"), "product")'

    with relayed(cluster, "north", "partner") as link, cluster.analyst(1) as api, cluster.analyst(2) as other:
        link.broken = True
        jobs = [api.submit(over_the_link, {"floor": 30_000 + n}).body["id"] for n in range(30)]
        eventually(lambda: all("masked" in (api.job(job).get("waiting_for") or "") for job in jobs), 60, "the builds")
        deadline = time.monotonic() + 135
        unrelated = other.run('write(t(read("calls")) %*% read("bureau"), "product")', {}, timeout=60)
        while (late := [job for job in jobs if api.job(job)["state"] not in ENDED]) and time.monotonic() < deadline:
            time.sleep(3)

    assert (unrelated.job["state"], len(late)) == ("COMPLETED", 0)


def test_a_short_outage_late_in_a_build_costs_only_time(start, tmp_path):
    random = np.random.default_rng(7)
    write_split(tmp_path / "data", "wide", random.normal(size=(31_000, 24)), {"north": 30_000, "south": 1000})
    write_csv(tmp_path / "data" / "partner" / "score.csv", key_of(np.arange(31_000)), random.normal(size=(31_000, 1)))
    cluster = start()

    with relayed(cluster, "north", "partner") as link, cluster.analyst() as api:
        # North's 12 MB of masked rows would take 150 s.
        link.bytes_per_second = 80_000
        job = api.submit('write(t(read("wide")) %*% read("score"), "product")', {}).body["id"]
        eventually(lambda: link.bytes_carried, 60, "the build to begin")
        assert api.wait(job, timeout=105, poll=5)["state"] == "RUNNING"

        link.broken = True
        api.wait(job, timeout=30, poll=5)
        link.broken, link.bytes_per_second = False, float("inf")
        ended = api.wait(job, timeout=30)

    assert ended["state"] == "COMPLETED", ended.get("error")
