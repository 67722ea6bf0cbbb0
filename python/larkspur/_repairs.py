"""What a fit gave up so that the sites would run it. repairs.dml makes the changes."""

from collections.abc import Iterable

from . import _arguments, errors
from ._coding import edge_text
from ._selection import Variable

LEFT_OUT = "left out"
CHANGES = {
    "was left out for a thin cell": LEFT_OUT,
    "had thin bins merged": "bins merged",
    "had edges moved": "edges moved",
    "had a knot moved": "knot moved",
    "lost its missing indicator": "no missing indicator",
    "lost a clip": "not clipped at {}",
    "lost a knot": "knot at {} removed",
    "was given the certified fill": "gaps filled with {}",
}
CAUSE = "a group of only a few rows at some lender, together with the label or another column"
REMEDY = (
    "Put the columns that matter most first, use fewer folds, or leave out the smallest lender. "
    "Owners who declare the label under `outcomes` keep more."
)

Repairs = dict[str, list[str]]
"""The changes, in words, by the name of their column."""


def repairs_among(findings: Iterable[tuple[Variable, str, str]]) -> Repairs:
    repairs: Repairs = {}
    for variable, problem, detail in findings:
        if problem in CHANGES:
            change = CHANGES[problem].format(detail and edge_text(float(detail), variable.kind))
            repairs[variable.name] = [change] if change == LEFT_OUT else [*repairs.get(variable.name, []), change]
    return repairs


def report(repairs: Repairs, is_empty: bool) -> None:
    """Warns of them, or raises if they leave no column."""
    if is_empty and repairs:
        names = ", ".join(f"'{name}'" for name in repairs)
        raise errors.TooFewRows(f"no column is left to fit, since {names} would form {CAUSE}", REMEDY)
    if repairs:
        changes = "; ".join(f"'{name}': {', '.join(own)}" for name, own in repairs.items())
        _arguments.warn(f"the model was changed ({changes}), since each would have formed {CAUSE}. {REMEDY}")
