"""Times a first private link of some lenders' borrowers with a bureau, and then a month's. Each is checked against a left join."""

import json
import os
import tempfile
import time
from argparse import ArgumentParser
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from ...harness.cluster import ANY_SCRIPT, Cluster, eventually, running_cluster
from ...harness.measurement import STAND_IN_ROWS

PARTNER = "credit"
KNOWN_SHARE = 0.85
MONTHS_IN_A_BOOK = 36
SUMS = """B = read("bureau"); write(colSums(replace(target = B, pattern = NaN, replacement = 0)), "sums")"""

People = NDArray[np.int64]


def score_of(people: People) -> People:
    return 300 + people * 7919 % 551


def write_loans(folder: Path, people: People, first_key: int) -> Path:
    folder.mkdir(parents=True)
    rows = np.column_stack([first_key + np.arange(len(people)), people, 1000 + people % 9973])
    np.savetxt(folder / "loans.csv", rows, fmt="%d,id-%d,%d", header="key,borrower,amount", comments="")
    return folder


def write_policy(file: Path, shares: dict[str, str]) -> Path:
    draft = file.with_suffix(".draft")
    draft.write_text(json.dumps(json.loads(ANY_SCRIPT.read_text()) | {"links": {"bureau": "loans"}, "shares_borrowers_with": shares}))
    return draft.replace(file)


def cpu_seconds(cluster: Cluster) -> float:
    fields = [Path(f"/proc/{cluster.nodes[site]['pid']}/stat").read_text().rsplit(")", 1)[1].split() for site in cluster.sites]
    return sum(int(ticks) for own in fields for ticks in own[11:15]) / os.sysconf("SC_CLK_TCK")


def resident_mebibytes(cluster: Cluster, site: str) -> int:
    lines = Path(f"/proc/{cluster.nodes[site]['pid']}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith("RssAnon")) >> 10


def measure(name: str, cluster: Cluster, begin: Callable[[], object], borrowers: People, known: People) -> None:
    peaks = dict.fromkeys(cluster.sites, 0)

    def is_linked() -> bool:
        peaks.update({site: max(peak, resident_mebibytes(cluster, site)) for site, peak in peaks.items()})
        with cluster.analyst() as api:
            datasets = api.request("GET", "/v1/datasets").body["datasets"]
        time.sleep(0.4)
        return any(one["name"] == "bureau" and one["rows"] == len(borrowers) for one in datasets)

    started, cpu = time.monotonic(), cpu_seconds(cluster)
    with ThreadPoolExecutor(1) as owners:
        begun = owners.submit(begin)
        eventually(lambda: (begun.done() and begun.exception()) or is_linked(), 86_400, "the links")
        seconds, cpu = time.monotonic() - started, cpu_seconds(cluster) - cpu
        begun.result()
    found = borrowers[np.isin(borrowers, known)]
    assert cluster.run(SUMS, {}).outputs["sums"].ravel().tolist() == [score_of(found).sum(), len(found)]
    partner = peaks.pop(PARTNER)
    print(f"{name}: {seconds:.1f} s, {cpu:.0f} s of CPU; at most {partner} MiB at the partner, {max(peaks.values())} at a lender", flush=True)


def main() -> None:
    parser = ArgumentParser(prog="python3 -m verification.benchmarks.linking", description=__doc__)
    parser.add_argument("--rows", type=int, default=STAND_IN_ROWS, help="the borrowers of all lenders. The bureau has as many people")
    parser.add_argument("--lenders", type=int, default=14)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    random = np.random.default_rng(options.seed)
    everyone = random.permutation(int(options.rows / KNOWN_SHARE))
    known, first = random.permutation(everyone)[: options.rows], everyone[: options.rows]
    later = everyone[options.rows :][: options.rows // MONTHS_IN_A_BOOK]
    lenders = [f"lender-{number + 1:02d}" for number in range(options.lenders)]
    with tempfile.TemporaryDirectory(prefix="larkspur-") as scratch:
        data = Path(scratch, "data")
        for lender, old, new in zip(lenders, np.array_split(first, len(lenders)), np.array_split(later, len(lenders)), strict=True):
            write_loans(data / lender, old, 0)
            write_loans(Path(scratch, "month", lender), new, len(old))
        (data / PARTNER).mkdir()
        np.savetxt(data / PARTNER / "bureau.csv", np.column_stack([known, score_of(known)]), "id-%d,%d", header="borrower,score", comments="")
        with running_cluster(Path(scratch, "run"), data, policy=write_policy(Path(scratch, "policy.json"), {})) as cluster:

            def opt_in() -> None:
                for lender in lenders:
                    write_policy(cluster.folder / "nodes" / lender / "policy.json", {PARTNER: "private"})

            def append() -> None:
                with ThreadPoolExecutor(len(lenders)) as owners:
                    list(owners.map(lambda own: cluster.command("publish", "--append", own, Path(scratch, "month", own)), lenders))

            measure(f"First link of {len(first):,} borrowers", cluster, opt_in, first, known)
            measure(f"A month's {len(later):,}, with their publication", cluster, append, np.concatenate([first, later]), known)


if __name__ == "__main__":
    main()
