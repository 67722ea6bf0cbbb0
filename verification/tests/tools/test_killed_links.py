"""Each party to a private link is killed at each of its steps. Once it is back, the link ends as a pooled left join."""

import json
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import larkspur
import pandas as pd
import pytest

from ...harness.cluster import eventually, running_cluster
from ...harness.command import larkspur as command
from .real_keys import BUREAU, left_join, loans_of, write, write_policy

# Who writes which line of its boundary log, before the message leaves. The borrowers are followed by the join and its publication.
STEPS = [
    ("north", "link opt-in"),
    ("credit", "rows that have arrived"),
    ("north", "blinded points"),
    ("credit", "tags"),
    ("north", "borrowers"),
    ("credit", "link ended"),
]
KNOWN = BUREAU.loc[:11_999, ["borrower", "s0"]]
BATCHES = [loans_of("north", 2000, among=slice(0, 3000))]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("killed")
    write(folder / "data" / "north", loans=BATCHES[0])
    write(folder / "data" / "south", loans=loans_of("south", 200))
    write(folder / "data" / "credit", bureau=KNOWN)
    policy = write_policy(folder / "policy.json", scripts=["*"], shares_borrowers_with={})
    # A step then lasts long enough for the kill to fall within it.
    with running_cluster(folder / "run", folder / "data", rtt_ms=100, policy=policy) as cluster:
        write_policy(cluster.folder / "nodes" / "north" / "policy.json", scripts=["*"], shares_borrowers_with={"credit": "private"})
        eventually(lambda: is_linked(cluster), 120, "the first link")
        yield cluster
        assert cluster.failed_audits() == {}


def is_linked(cluster) -> bool:
    bureau = larkspur.connect(cluster.folder).without("south").datasets().get("bureau")
    return bureau is not None and bureau.rows == sum(map(len, BATCHES))


def further_lines(cluster, site: str) -> Iterator[dict]:
    """Those that are written after this call."""
    folder = Path(cluster.nodes[site]["boundary_log"])
    seen = {file: file.read_bytes().rfind(b"\n") + 1 for file in folder.glob("*.jsonl")}

    def lines():
        for _ in range(60_000):
            for file in sorted(folder.glob("*.jsonl")):
                with file.open("rb") as log:
                    log.seek(seen.get(file, 0))
                    whole = [line for line in log if line.endswith(b"\n")]
                seen[file] = seen.get(file, 0) + sum(map(len, whole))
                yield from map(json.loads, whole)
            time.sleep(0.002)

    return lines()


@pytest.mark.parametrize("victim", ["north", "credit"])
@pytest.mark.parametrize(("speaker", "step"), STEPS)
def test_a_link_outlasts_a_kill(cluster, tmp_path, victim, speaker, step):
    first = 3000 + 500 * len(BATCHES)
    BATCHES.append(loans_of("north", 300, first=first, among=slice(first, first + 500)))
    eventually(lambda: cluster.is_ready(victim), 120, victim)
    lines, config = further_lines(cluster, speaker), cluster.folder / "nodes" / "north" / "config.json"
    append = ["publish", "--append", config, write(tmp_path / "more", loans=BATCHES[-1])]
    with ThreadPoolExecutor(1) as owner:
        publication = owner.submit(command, *append, check=False)
        next(line for line in lines if line["what"] == step)
        cluster.kill(victim)
        cluster.command("start", victim)
    if publication.result().returncode != 0:
        command(*append)
    eventually(lambda: cluster.is_ready(victim) and is_linked(cluster), 120, "the link")

    joined = left_join({"north": pd.concat(BATCHES)}, KNOWN)
    script = """
        B = read("bureau"); s = replace(target = B[, "s0"], pattern = NaN, replacement = 0)
        write(cbind(sum(B[, "found"]), sum(s * read("loans")[, "amount"])), "sums")"""
    sums = larkspur.connect(cluster.folder).without("south").run(script)["sums"]
    assert sums.ravel() == pytest.approx([joined.found.sum(), (joined.s0 * joined.amount).sum()], rel=1e-9)
