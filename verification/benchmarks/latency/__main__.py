"""Times jobs of the burst one at a time on an idle cluster, and checks their answers.

CG and PCA run once their cohort's X'X is built, and should take at most 10 round trips' time. A lone logistic job on
all rows should take at most 15 round trips. Its time is set beside that of ideal stepping: a round trip and a pass for each
iteration. The pass is NumPy's, for one job on the pooled matrix, since all the sites share this machine's cores.
"""

import argparse
import statistics
import sys

from ..burst.jobs import Job, Logistic, Pca, Ridge
from ..burst.mixes import mix
from ..burst.pooled import pooled_batch
from ..burst.scripts import submission
from ...harness.api import Api, Outcome
from ...harness.cluster import running_cluster
from ...harness.error import TOLERANCE, worst_error
from ...harness.measurement import loans_and_scratch, measurement_parser

ROUND_TRIP = 0.08
MOST_ROUND_TRIPS = 10
MOST_ROUND_TRIPS_OF_A_DESCENT = 15
TIMED_FITS = 10


def parse_options() -> argparse.Namespace:
    parser = measurement_parser("latency", __doc__)
    parser.add_argument("--iterations", type=int, default=300)
    parser.add_argument("--repeats", type=int, default=3, help="logistic jobs")
    parser.add_argument("--coordinators", type=int, default=3)
    return parser.parse_args()


def jobs_on_all_rows(options) -> list[list[Job]]:
    """Ridge, PCA and logistic. The first of each of the former two is there to build X'X, and is reported apart."""

    def first(count, kind, name):
        jobs = (arrival.job for arrival in mix(name, options.seed, 1000, options.iterations))
        return [job for job in jobs if isinstance(job, kind) and not job.design.cohort.conditions][:count]

    fits = [first(1 + TIMED_FITS, kind, "burst") for kind in (Ridge, Pca)]
    return [*fits, first(options.repeats, Logistic, "descent")]


def checked(api: Api, job: Job, answer: dict) -> Outcome:
    outcome = api.run(*submission(job))
    if not outcome.completed or worst_error(outcome.outputs, answer) > TOLERANCE:
        sys.exit(f"{job} failed or is wrong: {outcome.job}")
    return outcome


def main() -> None:
    options = parse_options()
    kinds = jobs_on_all_rows(options)
    jobs = [job for kind in kinds for job in kind]
    with loans_and_scratch(options) as (data, scratch):
        pooled = pooled_batch(data, jobs, reuse=False)
        answers = dict(zip(jobs, pooled.answers))
        with running_cluster(scratch / "run", data.sites, coordinators=options.coordinators) as cluster:
            with cluster.analyst() as api:
                outcomes = [[checked(api, job, answers[job]) for job in kind] for kind in kinds]

    ridge, pca, logistic = ([outcome.seconds for outcome in kind] for kind in outcomes)
    print(f"rows {options.rows}, seed {options.seed}; every answer is right")
    for name, (first, *waits) in {"cg": ridge, "pca": pca}.items():
        median, longest = statistics.median(waits), max(waits)
        print(f"{name}: first {first:.2f} s; the next {len(waits)} took {median:.2f} s, and at most {longest:.2f} s")
        print(f"{name} in round trips: {median / ROUND_TRIP:.1f}, at most {longest / ROUND_TRIP:.1f}", end=" ")
        print(f"(target {MOST_ROUND_TRIPS})")
    one_pass = pooled.pass_seconds[1]
    ideal = options.iterations * (ROUND_TRIP + one_pass)
    print(f"ideal stepping: {options.iterations} x ({ROUND_TRIP} + {one_pass:.3f}) = {ideal:.1f} s", end="; ")
    print(f"other processes took {pooled.disturbance:.0%} of the cores from NumPy")
    print("lone logistic:", ", ".join(f"{wait:.1f} s" for wait in logistic))
    trips = ", ".join(str(outcome.stats["round_trips"]) for outcome in outcomes[-1])
    print(f"lone logistic in round trips: {trips} (target {MOST_ROUND_TRIPS_OF_A_DESCENT})")
    print(f"lone logistic over ideal stepping: {statistics.median(logistic) / ideal:.2f}")


if __name__ == "__main__":
    main()
