"""Times the planner's choice against every forced alternative. The choice should be within 1.25 times the best.

tuning  the pairs of script and setting that the prices were corrected on
styles  further pairs, on which one more was
unseen  pairs that were written after that
mixed   a script that carries three vectors, each best treated in its own way. The choice must beat every uniform plan
"""

import sys
from itertools import groupby

from ...harness.cluster import running_cluster
from ...harness.measurement import loans_and_scratch, measurement_parser
from . import mixed, pairs, styles, unseen
from .timing import time_plans

TARGET = 1.25
SETS = {"tuning": pairs.PAIRS, "styles": styles.PAIRS, "unseen": unseen.PAIRS, "mixed": mixed.PAIRS}


def main() -> int:
    parser = measurement_parser("plans", __doc__)
    parser.add_argument("set", choices=SETS)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--pairs", type=int, nargs="+", metavar="N", help="some of the set, to share them among machines")
    options = parser.parse_args()
    numbered = enumerate(((setting, pair) for setting, some in SETS[options.set].items() for pair in some), start=1)
    wanted = [(setting, number, pair) for number, (setting, pair) in numbered if not options.pairs or number in options.pairs]

    timings, leads = [], {}
    print("| | Setting | Script | Estimated, s | Chosen, s | Forced, s | Chosen / best | Winner, and its sure lead |")
    print("|---" * 8 + "|")
    with loans_and_scratch(options, pooled=False) as (data, scratch):
        for setting, some in groupby(wanted, key=lambda each: each[0]):
            with running_cluster(scratch / "run", data.sites, **vars(setting)) as cluster, cluster.analyst() as api:
                for _, number, pair in some:
                    timing = time_plans(api, pair, options.repeats)
                    winner, lead = timing.winner()
                    leads[winner] = max(lead, leads.get(winner, 0))
                    timings.append(timing)
                    forced = ", ".join(f"{name} {runs}" for name, runs in timing.forced.items())
                    cells = (number, setting, pair.title, timing.explained, timing.chosen, forced, f"{timing.ratio:.2f}")
                    print("|", " | ".join(map(str, cells)), f"| {winner} {lead:.2f} |", flush=True)
    ratios = [timing.ratio for timing in timings]
    within = sum(ratio <= TARGET for ratio in ratios)
    print("\nA sure lead is any other alternative's best run over the winner's worst. Above 1, no two runs overlap.")
    print("each winner's widest sure lead:", ", ".join(f"{name} {by:.2f}" for name, by in leads.items()))
    print(f"within {TARGET} of the best: {within} of {len(ratios)}\nworst ratio: {max(ratios):.2f}")
    if options.set == "mixed":
        print("the chosen plan's sure leads:", ", ".join(f"{timing.lead:.2f}" for timing in timings))
        return 0 if all(timing.lead > 1 for timing in timings) else 1
    return 0 if within == len(ratios) else 1


if __name__ == "__main__":
    sys.exit(main())
