"""Runs the models, round trips, traffic and errors of single jobs on 17 sites, and prints each figure."""

import argparse
import shutil
import sys
import tempfile
from itertools import chain
from pathlib import Path

from ..harness.cluster import running_cluster
from ..harness.data import LoanData
from . import claims


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m verification.standin", description=__doc__)
    parser.add_argument("--rows", type=int, default=2_100_000)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rtt-ms", type=float, default=80)
    parser.add_argument("--data", type=Path, metavar="FOLDER", help="keep the data there, and reuse it")
    options = parser.parse_args()

    missed = []
    print("| Claim | Seen | Holds |\n|---|---|---|")
    with tempfile.TemporaryDirectory(prefix="larkspur-standin-") as scratch:
        small = Path(scratch, "third")
        third = LoanData.generate(small / "data", options.rows // 3, options.seed)
        with running_cluster(small / "run", third.sites, rtt_ms=options.rtt_ms) as cluster:
            few = claims.bytes_sent(cluster)
        shutil.rmtree(small)

        book = LoanData.generate(options.data or Path(scratch, "data"), options.rows, options.seed)
        with running_cluster(Path(scratch, "run"), book.sites, rtt_ms=options.rtt_ms) as cluster:
            for figure in chain(
                claims.traffic(few, claims.bytes_sent(cluster)),
                claims.round_trips(cluster),
                claims.rare_categories(cluster, book),
                claims.carried_vector(cluster, book),
                claims.errors(cluster),
                claims.models(cluster, book),
            ):
                print(f"| {figure.claim} | {figure.seen} | {'yes' if figure.holds else 'NO'} |", flush=True)
                missed += [] if figure.holds else [figure.claim]
            missed += [f"the audit of {site}" for site in cluster.failed_audits()]
    print(f"\nat {options.rows:,} rows, missed: {'; '.join(missed) or 'nothing'}")
    return 1 if missed else 0


if __name__ == "__main__":
    sys.exit(main())
