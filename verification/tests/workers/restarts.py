"""Kills a busy site's gateway again and again, and times its workers' return. Every answer is checked meanwhile."""

import argparse
import sys
import tempfile
import time
from pathlib import Path

from ...harness.cluster import eventually
from .load import Load
from .site import PATIENCE, SITE, WORKERS, SparkSite, pooled_rows, running_site, two_lenders

LIMIT_SECONDS = 120
ANALYSTS = 16


def restart(spark: SparkSite) -> float:
    """Returns the seconds from the gateway's start until all its workers are ready."""
    cluster = spark.cluster
    cluster.kill(SITE)
    eventually(lambda: cluster.command("start", SITE, check=False).returncode == 0, PATIENCE, "the gateway to start")
    started = time.monotonic()
    spark.await_ready()
    return time.monotonic() - started


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m verification.tests.workers.restarts", description=__doc__)
    parser.add_argument("--times", type=int, default=10)
    times, longest = parser.parse_args().times, 0.0
    with tempfile.TemporaryDirectory() as folder:
        data = two_lenders(Path(folder, "book"))
        with running_site(Path(folder, "cluster"), data) as spark:
            with Load(spark.cluster, pooled_rows(data), first_number=0, analysts=ANALYSTS) as load:
                for _ in range(times):
                    load.goes_on()
                    seconds = restart(spark)
                    longest = max(longest, seconds)
                    print(f"all {len(WORKERS)} workers were ready after {seconds:.0f} s", flush=True)
    return int(longest > LIMIT_SECONDS)


if __name__ == "__main__":
    sys.exit(main())
