"""Estimates each bin's event rate where some lender cannot count them all, so that bins can merge with their like.

No bin is counted at a lender unless that lender can count every bin. So the counts of the merged bins, less these,
never leave a few rows. journal/1452 has the reasons.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from . import _dml
from ._bins import Bin, indicators
from ._labels import Matrix
from ._makeup import lenders_of
from ._selection import Selection, Variable
from ._survey import THRESHOLD, Question, Survey, probe

SAMPLE_SEED = 9973
MOST_FOLDS = 1000
SAMPLE_GROWTH = 1.15


@dataclass(frozen=True)
class Outcome:
    """`event` is 0 or 1 in each row. A row whose weight is 0 belongs to neither class.

    One that is not `countable` is only sampled: beside another outcome's counts, its own might leave a few rows.
    """

    event: Variable
    weights: Variable | None = None
    countable: bool = True

    def classes(self, selection: Selection) -> list[str]:
        """DML for the rows of the non-events, and for those of the events."""
        event = selection.values(self.event)
        sides = [f"(!{event})", event]
        return sides if self.weights is None else [f"({side} & {selection.values(self.weights)} > 0)" for side in sides]

    def totals(self, selection: Selection, values: str, bins: Sequence[Bin]) -> Question:
        """The weight of each bin's non-events, and then of its events. All are NaN if a site refuses one."""
        rows = _dml.cbind(f"({indicators(values, bins)} & {side})" for side in self.classes(selection))
        weighted = rows if self.weights is None else f"{rows} * {selection.values(self.weights)}"
        return Question(f"ifRefused(colSums({weighted}), NaN)", 2 * len(bins))


def event_rates(survey: Survey, variable: Variable, bins: Sequence[Bin], outcome: Outcome) -> Matrix:
    """Each is the rate at the largest lender that has rows in that bin, and lies strictly between 0 and 1."""
    rates = np.full(len(bins), np.nan)
    for lender in lenders_of(survey, variable):
        rates = np.where(np.isnan(rates), _rates_at(lender, variable, bins, outcome), rates)
        if not np.isnan(rates).any():
            break
    return np.clip(np.nan_to_num(rates, nan=0.5), 1e-9, 1 - 1e-9)


def _rates_at(lender: Survey, variable: Variable, bins: Sequence[Bin], outcome: Outcome) -> Matrix:
    """NaN for a bin in which it has no rows."""
    selection = lender.selection
    values = selection.values(variable)
    member = indicators(values, bins)
    found = np.array(lender.answer([probe(f"{member} & {side}", len(bins)) for side in outcome.classes(selection)]))
    held = (found != 0).any(axis=0)
    if not held.any():
        return np.full(len(bins), np.nan)
    if outcome.countable and not np.isnan(found).any():
        non_events, events = lender.answer([outcome.totals(selection, values, bins)])[0].reshape(2, -1)
        if not np.isnan(events).any():
            return events / np.where(held, non_events + events, np.nan)
    return np.where(held, _sampled_rates(lender, values, bins, outcome, found), np.nan)


def _sampled_rates(lender: Survey, values: str, bins: Sequence[Bin], outcome: Outcome, found: Matrix) -> Matrix:
    """Probes ever larger random samples of the rarer class. If an eighth just makes 50, a bin has about 400."""
    selection = lender.selection
    sides = outcome.classes(selection)
    rows, totals = lender.answer(
        [
            Question(f"colSums({indicators(values, bins)})", len(bins)),
            Question(f"ifRefused(colSums({_dml.cbind(sides)}), NaN)", 2),
        ]
    )
    rows, rarer = np.maximum(rows, 1), int(not totals[0] < totals[1])
    # With too few of a class, it is still likelier to be near 50 than near 0, unless the bin is small.
    few = np.fmin(0.8 * THRESHOLD, rows * totals[rarer] / totals.sum())
    counts = np.where(found[rarer] == 1, THRESHOLD, np.where(found[rarer] == 0, 0, few))
    folds = _most_folds(selection)
    if folds >= 2 and (enough := np.flatnonzero(found[rarer] == 1)).size:
        fold = selection.values(selection.variable(f"fold({folds}, {SAMPLE_SEED})"))
        sizes = np.unique(np.round(folds / SAMPLE_GROWTH ** np.arange(math.log(folds, SAMPLE_GROWTH) + 1)))
        sizes = sizes[sizes * rows.max() >= THRESHOLD * folds]
        samples = selection.define(f'outer({fold}, {_dml.row(sizes)}, "<=") & {sides[rarer]}')
        passed = lender.answer([probe(f"{samples} & {indicators(values, [bins[at]])}", len(sizes)) for at in enough])
        counts[enough] = THRESHOLD * folds / np.where(np.array(passed) == 1, sizes, folds).min(axis=1)
    shares = np.minimum(counts / rows, 1)
    return shares if rarer else 1 - shares


def _most_folds(selection: Selection) -> int:
    """A site wants 50 rows for each combination of the folds in one aggregate, and the cohort may have some too."""
    terms = [] if selection.where is None else selection.variable(selection.where).term.terms()
    taken = math.prod(term.operands[0] for term in set(terms) if term.operator == "fold")
    return int(min(MOST_FOLDS, sum(held.rows for held in selection.holdings) // (THRESHOLD * taken)))
