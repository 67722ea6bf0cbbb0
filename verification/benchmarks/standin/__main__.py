"""Runs the models, round trips, traffic and errors of single jobs on 17 sites, and prints each figure."""

import shutil
import sys
from itertools import chain

from ...harness.cluster import running_cluster
from ...harness.data import LoanData
from ...harness.measurement import loans_and_scratch, measurement_parser
from . import claims


def main() -> int:
    parser = measurement_parser("standin", __doc__)
    parser.add_argument("--rtt-ms", type=float, default=80)
    options = parser.parse_args()

    missed = []
    print("| Claim | Seen | Holds |\n|---|---|---|")
    with loans_and_scratch(options) as (book, scratch):
        small = scratch / "third"
        third = LoanData.generate(small / "data", options.rows // 3, options.seed)
        with running_cluster(small / "run", third.sites, rtt_ms=options.rtt_ms) as cluster:
            few = claims.bytes_sent(cluster)
        shutil.rmtree(small)

        with running_cluster(scratch / "run", book.sites, rtt_ms=options.rtt_ms) as cluster:
            for figure in chain(
                claims.traffic(few, claims.bytes_sent(cluster)),
                claims.round_trips(cluster),
                claims.estimates(cluster, book),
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
