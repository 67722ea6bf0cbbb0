"""Outages, in real time. Each test waits for over two minutes, and computes next to nothing."""

import subprocess
import sys
import time

import numpy as np

from ...harness.api import ENDED
from ...harness.cluster import eventually
from ...harness.command import ROOT
from ...harness.data import key_of, write_csv, write_split
from . import tables
from .marks import known_issue
from .relay import relayed

OVERLOAD = "-m verification.faults outages --size stand-in-slowly --seed 4102"


@known_issue("H13: builds that cannot reach a partner keep their places there, and each waits out its own two minutes")
def test_a_broken_link_fails_its_products_on_time_and_holds_up_no_others(start, tmp_path):
    tables.write(tmp_path / "data")
    write_csv(tmp_path / "data" / "telco" / "calls.csv", key_of(np.arange(tables.ROWS)), tables.BUREAU[::-1])
    cluster = start(allow_masked_joins=True)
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


@known_issue("H14: the time in which a build was working counts towards the two minutes of an outage")
def test_a_short_outage_late_in_a_build_costs_only_time(start, tmp_path):
    random = np.random.default_rng(7)
    write_split(tmp_path / "data", "wide", random.normal(size=(31_000, 24)), {"north": 30_000, "south": 1000})
    write_csv(tmp_path / "data" / "partner" / "score.csv", key_of(np.arange(31_000)), random.normal(size=(31_000, 1)))
    cluster = start(allow_masked_joins=True)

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


@known_issue(f"H12: short jobs outlast another site's outage. On eight cores: python3 {OVERLOAD}", run=False)
def test_short_jobs_end_during_another_sites_outage_on_overloaded_cores():
    checker = subprocess.run(["taskset", "-c", "0-7", sys.executable, *OVERLOAD.split()], cwd=ROOT, timeout=7200)

    assert checker.returncode == 0
