"""Times the planner's choice against every forced alternative. The choice should be within 1.25 times the best."""

import sys
from itertools import groupby

from ...harness.cluster import running_cluster
from ...harness.measurement import loans_and_scratch, measurement_parser
from .pairs import PAIRS
from .timing import time_plans

TARGET = 1.25


def main() -> int:
    numbered = list(enumerate(((setting, pair) for setting, pairs in PAIRS.items() for pair in pairs), start=1))
    parser = measurement_parser("plans", __doc__)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--pairs", type=int, nargs="+", metavar="N", help=f"some of the {len(numbered)}, to share them among machines")
    options = parser.parse_args()
    wanted = [(setting, number, pair) for number, (setting, pair) in numbered if not options.pairs or number in options.pairs]

    ratios, leads = [], {}
    print("| | Setting | Script | Estimated, s | Chosen, s | Forced, s | Chosen / best | Winner, and its sure lead |")
    print("|---" * 8 + "|")
    with loans_and_scratch(options, pooled=False) as (data, scratch):
        for setting, pairs in groupby(wanted, key=lambda each: each[0]):
            with running_cluster(scratch / "run", data.sites, **vars(setting)) as cluster, cluster.analyst() as api:
                for _, number, pair in pairs:
                    timing = time_plans(api, pair, options.repeats)
                    winner, lead = timing.winner()
                    leads[winner] = max(lead, leads.get(winner, 0))
                    ratios.append(timing.ratio)
                    forced = ", ".join(f"{name} {runs}" for name, runs in timing.forced.items())
                    cells = (number, setting, pair.title, timing.explained, timing.chosen, forced, f"{timing.ratio:.2f}")
                    print("|", " | ".join(map(str, cells)), f"| {winner} {lead:.2f} |", flush=True)
    within = sum(ratio <= TARGET for ratio in ratios)
    print("\nA sure lead is any other alternative's best run over the winner's worst. Above 1, no two runs overlap.")
    print("each winner's widest sure lead:", ", ".join(f"{name} {by:.2f}" for name, by in leads.items()))
    print(f"within {TARGET} of the best: {within} of {len(ratios)}\nworst ratio: {max(ratios):.2f}")
    return 0 if within == len(ratios) else 1


if __name__ == "__main__":
    sys.exit(main())
