"""Judges what the engine did with a script."""

from dataclasses import dataclass
from enum import Enum
from functools import cached_property

import numpy as np

from ..harness.api import Outcome
from ..harness.error import TOLERANCE, relative_error
from . import books
from .arithmetic import Double, Extended, Reordered
from .functions import Undefined
from .interpreter import Interpreter
from .syntax import parse

STABLE = 1e-12
REORDERINGS = 6
# Begins the names of a descent's own outputs. The errors of those beside it are measured, not proven.
PROVEN_OUTPUT = "fit"
# Names a last loss. Where the sites' ranges bound it, they do so against all engines in double precision.
SCORED_OUTPUT = "scored"
PRIVACY_CODES = ("TOO_FEW_ROWS", "ROW_DATA_RELEASE", "CROSS_SITE_ROWS")


class Kind(Enum):
    RIGHT = "within 1e-9 of NumPy"
    EXACT = "within 1e-9 of extended precision, where NumPy is noisy"
    WRONG = "wrong"
    UNSTABLE = "refused as unstable, and the reference is unstable or not finite"
    NEEDLESS = "refused as unstable, though the reference is stable to 1e-12"
    GATED = "refused by the privacy rules"
    BROKEN = "failed in another way"


class Reference:
    """A script's answers in each arithmetic, computed when they are needed. None stands for no answer."""

    def __init__(self, script: str):
        self._program = parse(script)

    @cached_property
    def double(self) -> dict | None:
        return self.answer(Double())

    @cached_property
    def extended(self) -> dict | None:
        return self.answer(Extended())

    @cached_property
    def reordered(self) -> list[dict | None]:
        return [self.answer(Reordered(seed)) for seed in range(REORDERINGS)]

    @cached_property
    def noise(self) -> float:
        """How far apart correct engines in double precision are."""
        return max(distance(answer, self.double) for answer in self.reordered)

    @property
    def is_noisy(self) -> bool:
        """They disagree, and not merely because none of them has a finite answer."""
        return self.noise > STABLE and any(distance(answer, answer) == 0 for answer in (self.double, *self.reordered))

    @cached_property
    def is_stable(self) -> bool:
        return distance(self.extended, self.double) <= STABLE and self.noise <= STABLE

    def answer(self, arithmetic: Double) -> dict | None:
        interpreter = Interpreter(books.read, arithmetic)
        try:
            interpreter.run(self._program)
        except Undefined:
            return None
        return interpreter.outputs


def distance(outputs: dict | None, reference: dict | None) -> float:
    """The worst relative error of any output. Infinite if one is missing or not finite."""
    if outputs is None or reference is None or outputs.keys() != reference.keys():
        return np.inf
    with np.errstate(all="ignore"):
        return max((relative_error(outputs[name], reference[name]) for name in reference), default=0.0)


@dataclass(frozen=True)
class Verdict:
    kind: Kind
    stable: bool
    detail: str = ""
    route: str = ""  # what came of a try to prove its loop


def judge(reference: Reference, outcome: Outcome) -> Verdict:
    if outcome.completed:
        kind, detail = _judge_result(reference, outcome.outputs)
        claimed = max((outcome.job.get("estimated_error") or {}).values(), default=0)
        detail += f"; said to be within {claimed:.1e}"
        return Verdict(kind, reference.is_stable, detail)
    detail = f"{outcome.code or outcome.job['state']}: {outcome.error.get('message')}"
    if outcome.code in PRIVACY_CODES:
        return Verdict(Kind.GATED, False, detail=detail)
    if outcome.code != "NUMERICALLY_UNSTABLE":
        # A script that has no answer, or an answer that rounding decides, may well stop on the way.
        is_own_fault = outcome.code == "SCRIPT_ERROR" and reference.noise > TOLERANCE
        return Verdict(Kind.UNSTABLE if is_own_fault else Kind.BROKEN, False, detail=detail)
    return Verdict(Kind.NEEDLESS if reference.is_stable else Kind.UNSTABLE, reference.is_stable, detail=detail)


def judge_proven(reference: Reference, outcome: Outcome) -> Verdict:
    """A proof promises more: that each output is within its own estimated error of the exact run."""
    if not outcome.completed:
        return judge(reference, outcome)
    for name, bound in outcome.job["estimated_error"].items():
        if name.startswith(PROVEN_OUTPUT):
            error = relative_error(outcome.outputs[name], (reference.extended or {}).get(name, np.nan))
            if not error <= bound:
                return Verdict(Kind.WRONG, True, f"{name} is {error:.1e} from extended precision, not {bound:.1e}")
        elif name == SCORED_OUTPUT:
            exact, *engines = (
                relative_error(outcome.outputs[name], (answer or {}).get(name, np.nan)) <= bound
                for answer in (reference.extended, reference.double, *reference.reordered)
            )
            if not (exact or all(engines)):
                return Verdict(Kind.WRONG, True, f"{name} is over {bound:.1e} from an engine and extended precision")
    kind, detail = _judge_result(reference, outcome.outputs)
    return Verdict(kind, kind != Kind.EXACT, detail)


def _judge_result(reference: Reference, outputs: dict) -> tuple[Kind, str]:
    """Being nearer to the exact answer excuses a result only where double precision has no one answer of its own."""
    error = distance(outputs, reference.double)
    if error <= TOLERANCE:
        return Kind.RIGHT, f"{error:.1e} from NumPy"
    from_exact = distance(outputs, reference.extended)
    detail = f"{error:.1e} from NumPy, {from_exact:.1e} from extended precision; NumPy moves by {reference.noise:.1e}"
    return Kind.EXACT if from_exact <= TOLERANCE and reference.is_noisy else Kind.WRONG, detail
