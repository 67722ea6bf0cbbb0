"""python3 -m verification.faults.large_table --dir FOLDER

Plants rot in a real table of over 8 GiB, which may not fit in memory, and whose rebuild takes a while. It needs
18 GB of disk, and exits 1 if an answer is wrong or the rot goes unnoticed.
"""

import argparse
import mmap
import sys
import time
from pathlib import Path

import numpy as np

from ..harness.cluster import Cluster, eventually, running_cluster
from ..harness.error import TOLERANCE, worst_error
from . import parquet
from .saboteur import flip, stopped
from .work import Carrier

SITE = "lender-01"
ROWS, COLS = 2_700_000, 400
WORK = Carrier("loans", 1, 12, 0.3)
PATIENCE = 1800
EXPONENT_BYTE = 6


class _Cells:
    """Drawn a group at a time, so that they need not fit in memory."""

    shape = ROWS, COLS

    def __getitem__(self, rows: np.ndarray) -> np.ndarray:
        return np.random.default_rng(rows[0]).uniform(-1, 1, (len(rows), COLS))


def _place_of(cell: np.ndarray, folder: Path) -> tuple[Path, int]:
    """Random cells do not compress, so each is in one of the site's files with its own eight bytes."""
    for table in folder.glob("**/tables/*.table"):
        with table.open("rb") as file, mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as content:
            if (offset := content.find(cell.tobytes())) >= 0:
                return table, offset
    raise LookupError(f"no table in {folder} holds the cell")


def trial(cluster: Cluster, expected: dict, name: str, rotten_cell: np.ndarray | None) -> bool:
    """A job may fail by name if the rebuild takes over 120 s. The next one must then complete."""
    place = None if rotten_cell is None else _place_of(rotten_cell, Path(cluster.nodes[SITE]["dir"]))
    output, started = Path(cluster.nodes[SITE]["output"]), time.monotonic()
    found_before = output.read_text().count("The store is damaged")
    with cluster.analyst() as api:
        job_id = api.submit(*WORK.submission()).body["id"]
        if place is not None:
            eventually(lambda: api.job(job_id).get("stats", {}).get("round_trips", 0) >= 4, PATIENCE, "four trips")
            with stopped(cluster.nodes[SITE]["pid"]):
                flip(place[0], [place[1] + EXPONENT_BYTE])
        job = api.wait(job_id, PATIENCE)
        if (job.get("error") or {}).get("code") == "SITE_UNREACHABLE":
            print(f"{name}: the job failed with SITE_UNREACHABLE, and is submitted again")
            eventually(lambda: cluster.is_ready(SITE) and cluster.leader(), PATIENCE, "the rebuild")
            job = api.wait(api.submit(*WORK.submission()).body["id"], PATIENCE)
        error = worst_error(api.outputs(job), expected) if job["state"] == "COMPLETED" else np.inf
    found = output.read_text().count("The store is damaged") - found_before
    print(
        f"{name}: {job['state']} in attempt {job['attempt']} after {time.monotonic() - started:.0f} s, off by "
        f"{error:.1e}; rot was found {found} times",
        flush=True,
    )
    return error <= TOLERANCE and found == (place is not None) and job["attempt"] == 1


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m verification.faults.large_table", description=__doc__)
    parser.add_argument("--dir", type=Path, required=True, help="for the source file, which is kept, and the cluster")
    folder = parser.parse_args().dir.resolve()
    source = folder / "data" / SITE / "loans.parquet"
    if not source.exists():
        parquet.write(source, np.arange(ROWS), _Cells(), np.arange(ROWS))
    loans = parquet.Table(source, ROWS, COLS)
    expected = WORK.answer({"loans": [loans]})
    # One cell each, in blocks that the scrub would take minutes to come to.
    cells = {"sound": None, "rot in the last block": loans[ROWS - 1, 0], "rot in mid-table": loans[3 * ROWS // 4, 0]}
    with running_cluster(folder / "cluster", folder / "data") as cluster:
        passed = [trial(cluster, expected, name, cell) for name, cell in cells.items()]
    return 0 if all(passed) else 1


if __name__ == "__main__":
    sys.exit(main())
