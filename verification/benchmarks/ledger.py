"""Small jobs on three coordinators, with an empty ledger and with a full one.

    python3 -m verification.benchmarks.ledger --jobs 2000000

The ledger is filled by multiplying one real job's row in a backup, and restoring that.
"""

import argparse
import hashlib
import json
import random
import re
import shutil
import sqlite3
import subprocess
import tempfile
import threading
import time
import uuid
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import closing
from http.client import HTTPSConnection
from itertools import pairwise
from pathlib import Path
from urllib.parse import urlsplit

import numpy as np

from ..harness.cluster import ANALYSTS, Cluster, eventually, running_cluster
from ..harness.command import larkspur
from ..harness.data import write_split

COORDINATORS = ["coordinator-1", "coordinator-2", "coordinator-3"]
SCRIPT = "print(1)"
CLIENTS = 8


def client(folder: Path, number: int) -> list[float]:
    ends = []
    with Cluster(folder).analyst(number) as api:
        while (folder / "load").exists():
            assert api.run(SCRIPT, {}, request_id=str(uuid.uuid4())).completed
            ends.append(time.monotonic())
    return ends


def under_load(cluster: Cluster, what: str, action: Callable[[], object]) -> None:
    (cluster.folder / "load").touch()
    with ProcessPoolExecutor(CLIENTS) as clients:
        results = clients.map(client, [cluster.folder] * CLIENTS, range(1, CLIENTS + 1))
        try:
            action()
        finally:
            (cluster.folder / "load").unlink()
        ends = sorted(end for result in results for end in result)
    seconds, standstill = ends[-1] - ends[0], max(later - earlier for earlier, later in pairwise(ends))
    print(f"{what}: {seconds:.0f} s, {len(ends) / seconds:.0f} jobs/s, standstill {standstill:.2f} s", flush=True)


def live_heap_mib(cluster: Cluster) -> float:
    pid = cluster.nodes[eventually(cluster.leader, 120, "a leader")]["pid"]
    jcmd = Path(f"/proc/{pid}/exe").resolve().with_name("jcmd")
    classes = subprocess.run([jcmd, str(pid), "GC.class_histogram"], capture_output=True, text=True, check=True)
    return int(re.findall(r"\d+", classes.stdout)[-1]) / 2**20


def submit_at_once(cluster: Cluster, count: int) -> float:
    together = threading.Barrier(count)

    def submit(number: int) -> tuple[float, float]:
        with cluster.analyst(number + 1) as api:
            api.request("GET", "/v1/jobs?limit=0")
            together.wait()
            began, reply = time.monotonic(), api.submit('write(colSums(read("X")) * $n, "out")', {"n": number})
            ended = time.monotonic()
            together.wait()
            assert api.wait(reply.body["id"])["state"] == "COMPLETED"
            return began, ended

    with ThreadPoolExecutor(count) as analysts:
        spans = list(analysts.map(submit, range(count)))
    return max(ended for _, ended in spans) - min(began for began, _ in spans)


def hashed(value: dict) -> tuple[bytes, int]:
    text = json.dumps(value, separators=(",", ":")).encode()
    return text, int.from_bytes(hashlib.sha256(text).digest()[:8], "big", signed=True)


def multiply(file: Path, count: int) -> None:
    with closing(sqlite3.connect(file)) as database, database:
        database.executescript("PRAGMA cache_size = -1000000; PRAGMA journal_mode = OFF")
        last, text = database.execute("SELECT max(number), json FROM jobs").fetchone()
        row = json.loads(text)
        job, size = row["job"], sum(piece["length"] for pieces in row["documents"].values() for piece in pieces)
        shares = {key: json.loads(share) for key, share in database.execute("SELECT key, json FROM shares")}
        for number in range(last + 1, last + 1 + count):
            name, request, analyst = str(uuid.uuid4()), str(uuid.uuid4()), f"analyst-{random.randint(1, ANALYSTS):03d}"
            job.update(id={"name": name}, requestId=request, analyst={"name": analyst})
            job.update(acceptedAt=number, startedAt=number, endedAt=number)
            columns = (number, name, analyst, json.dumps(request).encode(), number, number, row["endedOnClock"])
            database.execute("INSERT INTO jobs VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?)", (*columns, *hashed(row)))
            pieces = "INSERT INTO pieces SELECT ?, document, position, file, bytes FROM pieces WHERE job = ?"
            database.execute(pieces, (number, last))
            share = shares.setdefault(analyst, {"analyst": {"name": analyst}, "jobs": 0, "bytes": 0})
            share.update(jobs=share["jobs"] + 1, bytes=share["bytes"] + size)
        database.executemany("REPLACE INTO shares VALUES (?, ?, ?)", [(key, *hashed(shares[key])) for key in shares])
        total = sum(value for (value,) in database.execute("SELECT hash FROM jobs UNION ALL SELECT hash FROM shares"))
        head = json.loads(database.execute("SELECT json FROM head").fetchone()[0])
        database.execute("UPDATE head SET json = ?, hash = ?", hashed(head | {"hash": (total + 2**63) % 2**64 - 2**63}))


def config_of(cluster: Cluster, name: str) -> Path:
    return Path(cluster.nodes[name]["dir"]).with_name("config.json")


def start(cluster: Cluster, name: str) -> None:
    eventually(lambda: cluster.command("start", name, check=False).returncode == 0, 60, f"{name} to start")


def restore(cluster: Cluster, backup: Path) -> None:
    for name in COORDINATORS:
        cluster.kill(name)
    began = time.monotonic()
    with ThreadPoolExecutor() as operators:
        list(operators.map(lambda name: larkspur("restore", config_of(cluster, name), backup), COORDINATORS))
    restored = time.monotonic()
    for name in COORDINATORS:
        start(cluster, name)
    assert cluster.run(SCRIPT, {}).completed
    print(f"restored in {restored - began:.0f} s, and serving {time.monotonic() - restored:.0f} s later", flush=True)


def refill_a_follower(cluster: Cluster) -> None:
    name = next(name for name in COORDINATORS if name != cluster.leader())
    about = cluster.description
    cluster.kill(name)
    time.sleep(1)
    shutil.rmtree(cluster.nodes[name]["dir"])
    start(cluster, name)

    def serves_a_new_job() -> bool:
        job = cluster.run(SCRIPT, {}).job["id"]
        time.sleep(1)
        address = urlsplit(about["api"][COORDINATORS.index(name)]).netloc
        with closing(HTTPSConnection(address, context=cluster.trust, timeout=10)) as link:
            try:
                token = about["tokens"]["analyst-001"]
                link.request("GET", f"/v1/jobs/{job}", headers={"Authorization": f"Bearer {token}"})
                return link.getresponse().status == 200
            except OSError:
                return False

    eventually(serves_a_new_job, 1800, f"{name} to catch up")


def measure(cluster: Cluster, what: str, seconds: float) -> None:
    under_load(cluster, f"{what}, warming up", lambda: time.sleep(3 * seconds))
    for _ in range(3):
        under_load(cluster, what, lambda: time.sleep(seconds))
    print(f"{what}: the leader's live heap is {live_heap_mib(cluster):.0f} MiB", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=2_000_000)
    parser.add_argument("--seconds", type=float, default=15)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        scratch = Path(name)
        write_split(scratch / "data", "X", np.random.default_rng(1).normal(size=(100, 2)), {"north": 100})
        with running_cluster(scratch / "run", scratch / "data", rtt_ms=1, coordinators=3) as cluster:
            config, backup = config_of(cluster, COORDINATORS[0]), scratch / "backup"
            measure(cluster, "empty", options.seconds)
            larkspur("backup", config, backup)
            print(f"empty: 1,000 jobs at once are accepted in {submit_at_once(cluster, 1000):.1f} s", flush=True)
            multiply(backup / "ledger.db", options.jobs)
            print(f"the database has {(backup / 'ledger.db').stat().st_size / 1e9:.1f} GB", flush=True)
            restore(cluster, backup)
            shutil.rmtree(backup)
            measure(cluster, "full", options.seconds)
            print(f"full: 1,000 jobs at once are accepted in {submit_at_once(cluster, 1000):.1f} s", flush=True)
            under_load(cluster, "an emptied follower catches up", lambda: refill_a_follower(cluster))
            under_load(cluster, "a backup", lambda: larkspur("backup", config, backup))


if __name__ == "__main__":
    main()
