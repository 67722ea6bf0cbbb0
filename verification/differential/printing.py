"""Has a script print its results in place of writing them, and judges each digit that is shown."""

import re
from decimal import Decimal

import numpy as np

from ..harness.api import Outcome
from .verdict import Kind, Reference, Verdict, judge

MARK = "# print the outputs\n"
SIDE = 3
"""So many rows and columns of each output are printed."""

WRITE = re.compile(r'write\((.*), "(\w+)"\)')
PRINTS = (
    r"shown = as.matrix(\1); for (shownRow in 1:min(nrow(shown), {side})) for (shownCol in 1:min(ncol(shown), {side})) "
    r'print("cell \2 " + shownRow + " " + shownCol + " " + as.scalar(shown[shownRow, shownCol]))'
).format(side=SIDE)
CELL = re.compile(r"cell (\w+) (\d+) (\d+) (\S+)")
IN_DOUBT = re.compile(r"\?\((.+)\+-(.+)\)")


def printing(script: str) -> str:
    return WRITE.sub(PRINTS, script)


def judge_printed(reference: Reference, outcome: Outcome) -> Verdict:
    """A number is right if it is within its last digit, or its bound, of the answer in extended precision or of NumPy's."""
    if not outcome.completed:
        return judge(reference, outcome)
    cells = [found for line in outcome.job["printed"] if (found := CELL.fullmatch(line))]
    for name, row, col, text in (cell.groups() for cell in cells):
        answers = [answer[name] for answer in (reference.extended, reference.double) if answer and name in answer]
        wanted = [np.atleast_2d(answer)[int(row) - 1, int(col) - 1] for answer in answers]
        if wanted and not any(_agrees(text, value) for value in wanted):
            return Verdict(Kind.WRONG, reference.is_stable, f"{name}[{row}, {col}] is shown as {text}, and is {wanted}")
    doubted = any(cell[4].startswith("?") for cell in cells)
    return Verdict(Kind.RIGHT, reference.is_stable, route="shows a number as in doubt" * doubted)


def _agrees(text: str, wanted: np.floating) -> bool:
    if text == "?":
        return True
    in_doubt = IN_DOUBT.fullmatch(text)
    shown, exact = Decimal(in_doubt[1] if in_doubt else text), Decimal(str(wanted))
    if in_doubt and Decimal(in_doubt[2]).is_infinite():
        return True
    if not (shown.is_finite() and exact.is_finite()):
        return str(shown) == str(exact)
    bound = Decimal(in_doubt[2]) if in_doubt else Decimal(1).scaleb(int(shown.as_tuple().exponent))
    return abs(shown - exact) <= bound
