"""How long a killed site takes to answer again, by the size of its table. Its files are dropped from the page cache first."""

import argparse
import os
import statistics
import tempfile
import time
from pathlib import Path

import numpy as np

from ...faults import parquet
from ...harness.cluster import Cluster, running_cluster

SITE = "north"
SMALL_JOB = 'write(sum(read("small") * $k), "total")'


def write_table(path: Path, rows: int, columns: int) -> None:
    cells = np.random.default_rng(1).normal(size=(9973, columns))
    parquet.write(path, np.arange(rows), cells, np.arange(rows) % len(cells))


def drop_from_page_cache(folder: Path) -> None:
    for path in folder.rglob("*.table"):
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def restart(cluster: Cluster, trial: int) -> tuple[float, float]:
    """Returns the seconds until a job on another dataset has completed, and the megabytes that the site has read by then."""
    cluster.kill(SITE)
    time.sleep(1)
    drop_from_page_cache(cluster.folder)
    began = time.monotonic()
    cluster.command("start", SITE)
    outcome = cluster.run(SMALL_JOB, {"k": trial + 2})
    assert outcome.outputs, outcome
    seconds = time.monotonic() - began
    counters = Path(f"/proc/{cluster.nodes[SITE]['pid']}/io").read_text().split()
    return seconds, int(counters[counters.index("rchar:") + 1]) / 1e6


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m verification.benchmarks.restart", description=__doc__)
    parser.add_argument("--rows", type=int, nargs="+", default=[60_000, 600_000])
    parser.add_argument("--columns", type=int, default=400)
    parser.add_argument("--trials", type=int, default=5)
    options = parser.parse_args()
    for rows in options.rows:
        with tempfile.TemporaryDirectory() as name:
            folder = Path(name)
            write_table(folder / "data" / SITE / "large.parquet", rows, options.columns)
            write_table(folder / "data" / SITE / "small.parquet", 1000, 2)
            with running_cluster(folder / "run", folder / "data", coordinators=1) as cluster:
                trials = [restart(cluster, trial) for trial in range(options.trials)]
        seconds, megabytes = zip(*trials, strict=True)
        print(
            f"{rows:,} rows: {statistics.median(seconds):.2f} s ({min(seconds):.2f} to {max(seconds):.2f}),"
            f" {statistics.median(megabytes):.0f} MB read",
            flush=True,
        )


if __name__ == "__main__":
    main()
