"""One pair's plans, timed in turn."""

import statistics
from collections import deque
from dataclasses import dataclass, field
from itertools import count

from ...harness.api import Api
from ...harness.error import TOLERANCE, worst_error
from .pairs import Pair

CHOSEN, NAIVE = "chosen", "naive"

# A forced plan is cancelled once it has taken this many times as long as the chosen one, and a second more.
HOPELESS = 2

# A step swaps five rows at the stand-in's smallest lender.
_middles = (0.45 + run * 1.2e-4 for run in count())


@dataclass
class Runs:
    """The seconds of one plan. Those of a cancelled run are a lower bound."""

    force: dict
    seconds: list[float] = field(default_factory=list)
    cancelled: int = 0

    @property
    def median(self) -> float:
        return statistics.median(self.seconds)

    def __str__(self) -> str:
        if self.cancelled:
            return f"over {min(self.seconds):.1f}"
        return f"{self.median:.2f} ({min(self.seconds):.2f}-{max(self.seconds):.2f})"


@dataclass(frozen=True)
class Timing:
    explained: str
    chosen: Runs
    forced: dict[str, Runs]

    @property
    def ratio(self) -> float:
        return self.chosen.median / min(runs.median for runs in self.forced.values())

    @property
    def lead(self) -> float:
        """The chosen plan's sure lead over every forced one."""
        return min(min(runs.seconds) for runs in self.forced.values()) / max(self.chosen.seconds)

    def winner(self) -> tuple[str, float]:
        """The fastest of the planner's alternatives, and its sure lead: any other's best run over its own worst."""
        rivals = {name: runs for name, runs in self.forced.items() if name != NAIVE}
        name = min(rivals, key=lambda name: rivals[name].median)
        slowest = max(rivals.pop(name).seconds)
        return name, min((min(runs.seconds) for runs in rivals.values()), default=slowest) / slowest


def time_plans(api: Api, pair: Pair, repeats: int) -> Timing:
    """The plans take turns, after a round that does not count. It warms the nodes, and has all plans answer for the same rows."""
    plans = {CHOSEN: Runs({})} | {name: Runs(force) for force in _applicable(api, pair) for name in force.values()}
    order = deque(plans.items())
    patience, first_args, answer = 600.0, _args(pair), None
    for turn in range(repeats + 1):
        for name, runs in order:
            args = _args(pair) if turn > 0 else first_args
            outcome = api.run(pair.script, args, timeout=600 if name == CHOSEN else patience, force=runs.force)
            assert outcome.job["state"] != "FAILED", f"{pair.title}, {name}: {outcome.error}"
            if name == CHOSEN:
                assert outcome.completed, f"{pair.title} did not end"
                patience = 1 + HOPELESS * outcome.seconds
            if turn > 0:
                runs.seconds.append(outcome.seconds)
                runs.cancelled += not outcome.completed
            elif outcome.completed:
                answer = answer or outcome.outputs
                assert worst_error(outcome.outputs, answer) <= 2 * TOLERANCE, f"{pair.title}: {name} gives another answer"
        # The nodes are still getting faster, so no plan may always go first.
        order.rotate(-1)
    return Timing(_explained(api, pair), plans.pop(CHOSEN), plans)


def _args(pair: Pair) -> dict:
    return pair.args | {"middle": next(_middles)}


def _applicable(api: Api, pair: Pair) -> list[dict]:
    """A force that cannot apply would only time another plan twice."""
    return [force for force in pair.alternatives if not api.explain(pair.script, _args(pair), force=force).body["warnings"]]


def _explained(api: Api, pair: Pair) -> str:
    """Each alternative's estimated seconds, with the chosen one in bold."""
    choices = api.explain(pair.script, _args(pair)).body["choices"]
    prices = (
        ("**{} {:.2f}**" if each["chosen"] else "{} {:.2f}").format(each["name"], each["estimate"]["seconds"])
        for choice in choices
        for each in choice["alternatives"]
    )
    return ", ".join(prices) or "not known beforehand"
