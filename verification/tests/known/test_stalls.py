"""Jobs that wait or fail although they need not. Those that wait out real minutes are run by hand."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from ...harness.api import ENDED
from ...harness.data import write_csv, write_split
from .conftest import small_cluster
from .marks import known_issue

VALUES = np.random.default_rng(1).normal(size=(1200, 30))


@pytest.fixture(autouse=True)
def loans(tmp_path):
    write_split(tmp_path / "data", "loans", VALUES, {"north": 600, "south": 600})


def after(seconds, cluster, script, args):
    """The job when it has ended, or else after that time."""
    with cluster.analyst() as api:
        path, deadline = "/v1/jobs/" + api.submit(script, args).body["id"], time.monotonic() + seconds
        while (job := api.request("GET", f"{path}?wait=1").body)["state"] not in ENDED and time.monotonic() < deadline:
            pass
    return job


@known_issue("T8: an append is charged to no budget", symptom="the site ran out of heap", run=False)
def test_an_append_to_a_very_wide_table_leaves_room_for_jobs(tmp_path, monkeypatch):
    monkeypatch.setenv("LARKSPUR_SITE_JAVA_OPTIONS", "")
    digits = np.random.default_rng(2).integers
    write_csv(tmp_path / "data/north/wide.csv", range(0, 2200, 2), digits(0, 10, (1100, 16_000)))
    write_csv(tmp_path / "month/wide.csv", range(1, 2200, 2), digits(0, 10, (1100, 16_000)))
    write_csv(tmp_path / "data/north/narrow.csv", range(3000), digits(0, 10, (3000, 1100)))
    appended = threading.Event()
    with small_cluster(tmp_path, heap="3g") as cluster, ThreadPoolExecutor(8) as analysts:

        def multiply(shift):
            while not appended.is_set():
                shift += 8
                after(30, cluster, 'Z = log(read("narrow") + $k); write(sum(t(Z) %*% Z), "s")', {"k": 1 + shift / 100})

        analysts.map(multiply, range(8))
        time.sleep(3)
        cluster.command("publish", "--append", "north", tmp_path / "month", check=False)
        appended.set()

    assert "OutOfMemoryError" not in (tmp_path / "run/nodes/north/output.log").read_text(), "the site ran out of heap"
