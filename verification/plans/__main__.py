"""Times the planner's choice against every forced alternative. The choice should be within 1.25 times the best."""

import math
import statistics
import sys
from collections import deque
from itertools import count

from ..harness.api import Api
from ..harness.cluster import running_cluster
from ..harness.measurement import loans_and_scratch, measurement_parser
from .pairs import PAIRS, Pair

TARGET = 1.25
CHOSEN = "chosen"

# A forced plan is cancelled once it has taken this many times as long as the chosen one, and a second more.
HOPELESS = 2

_limits = (0.9 + run * 1e-7 for run in count())


def applicable(api: Api, pair: Pair) -> list[dict]:
    """A force that cannot apply would only time another plan twice."""
    args = pair.args | {"limit": next(_limits)}
    return [force for force in pair.alternatives if not api.explain(pair.script, args, force=force).body["warnings"]]


def lead(forced: dict[str, float]) -> tuple[str, float]:
    """The fastest of the planner's alternatives, and how many times as long the next one took."""
    (least, name), (second, _) = sorted((wait, name) for name, wait in forced.items() if name != "naive")[:2]
    return name, min(second / least, HOPELESS)


def median_seconds(api: Api, pair: Pair, repeats: int) -> dict[str, float]:
    """The plans take turns, after a round that warms the nodes. One that is refused or hopeless takes for ever."""
    plans = {CHOSEN: {}} | {value: force for force in applicable(api, pair) for value in force.values()}
    seconds = {name: [] for name in plans}
    order = deque(plans.items())
    for _ in range(repeats + 1):
        for name, force in order:
            if seconds[name][1:2] == [math.inf]:
                continue
            patience = 600 if name == CHOSEN else min(600, 1 + HOPELESS * seconds[CHOSEN][-1])
            outcome = api.run(pair.script, pair.args | {"limit": next(_limits)}, timeout=patience, force=force)
            seconds[name].append(outcome.seconds if outcome.completed else math.inf)
        # The nodes are still getting faster, so no plan may always go first.
        order.rotate(-1)
    return {name: statistics.median(runs[1:]) for name, runs in seconds.items()}


def choices(api: Api, pair: Pair) -> str:
    plan = api.explain(pair.script, pair.args | {"limit": next(_limits)}).body
    taken = {each["name"] for choice in plan.get("choices", []) for each in choice["alternatives"] if each["chosen"]}
    return " ".join(sorted(taken))


def main() -> int:
    parser = measurement_parser("plans", __doc__)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()

    ratios, leads = [], {}
    print("| Links | Script | Explained | Chosen, s | Forced, s | Chosen / best |\n|---|---|---|---|---|---|")
    with loans_and_scratch(options) as (data, scratch):
        for links, pairs in PAIRS.items():
            with running_cluster(scratch / "run", data.sites, **vars(links)) as cluster, cluster.analyst() as api:
                for pair in pairs:
                    forced = median_seconds(api, pair, options.repeats)
                    chosen = forced.pop(CHOSEN)
                    best = min(forced, key=forced.get)
                    winner, margin = lead(forced)
                    leads[winner] = max(margin, leads.get(winner, 0))
                    ratios.append(chosen / forced[best])
                    times = ", ".join(f"{name} {wait:.2f}" for name, wait in forced.items() if wait < math.inf)
                    setting = f"{links.rtt_ms} ms, {links.mbit} Mbit/s | {pair.title} | {choices(api, pair)}"
                    print(f"| {setting} | {chosen:.2f} | {times} | {ratios[-1]:.2f} |", flush=True)
    within = sum(ratio <= TARGET for ratio in ratios)
    print(f"\nForced plans that are not listed cannot apply, or took over {HOPELESS} times as long as the chosen one.")
    print("each winner's widest lead over the next:", ", ".join(f"{name} {by:.2f}" for name, by in leads.items()))
    print(f"within {TARGET} of the best: {within} of {len(ratios)}\nworst ratio: {max(ratios):.2f}")
    return 0 if within == len(ratios) else 1


if __name__ == "__main__":
    sys.exit(main())
