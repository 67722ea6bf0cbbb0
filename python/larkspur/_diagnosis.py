"""Finds the lenders behind a refusal that names none, because the library's script went on after it."""

from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass
from itertools import accumulate
from typing import TYPE_CHECKING, Any

from . import errors
from ._selection import Variable
from .job import Result

if TYPE_CHECKING:
    from ._library import Call

ROWS_FOR_ANY_BINS = 4096
"""With so many in a cohort a lender can fill eighty bins, so its size is not why one is too wide."""

SUSPECT_SHARE = 1 / 3
"""Lenders with at most this share of the rows together are left out on trial."""


@dataclass
class Question:
    """One job of the library. `uneven` are the columns whose variance some lender would not release."""

    call: "Call"
    procedure: str
    args: Mapping[str, Any]
    result: Result | None = None
    uneven: Sequence[Variable] = ()
    lacks_labels: bool = False

    def unable(self, error: errors.LarkspurError | None) -> dict[str, str]:
        """With the reason for each. `error` is that of the whole call, which may have raised it after the job."""
        if not error:
            return self._asked("it has too few rows for a mean", "sums") if self._lacks_a_mean() else {}
        if not isinstance(error, errors.TooFewRows):
            return {}
        if self.procedure == "psi":
            return self._thinnest()
        if self.uneven:
            return self._asked("a few of its rows make up nearly all the variation in a column", "variances")
        return self._asked("it has too few rows in the cohort, or in one class of the label", "rows")

    def suspects(self) -> list[str]:
        """In a book that rolls, bins rest on the rows that have changed, which no question counts. The smallest lenders have fewest."""
        holdings = sorted(self.call.selection.holdings, key=lambda held: held.rows)
        if self.procedure not in ("psi", "validate") or not any(held.as_of for held in holdings):
            return []
        totals = list(accumulate(held.rows for held in holdings))
        small = [held.site for held, rows in zip(holdings, totals, strict=True) if rows <= SUSPECT_SHARE * totals[-1]]
        return [site for at, site in enumerate(small) if self.allows_without(small[: at + 1])]

    def allows_without(self, sites: Collection[str]) -> bool:
        holdings = self.call.selection.dataset.federation_map
        left = [held for held in holdings if held.site not in sites]
        return len(left) + len(sites) == len(holdings) and len(left) >= max((held.least_lenders for held in left), default=1)

    def allows_without_smallest(self) -> bool:
        """For advice that is given before any lender has been asked."""
        selection = self.call.selection
        sites = {held.site for name in selection.datasets_read for held in self.call.snapshot.catalog[name].federation_map}
        smallest = min(selection.holdings, key=lambda held: held.rows).site
        return len(sites) == len(selection.holdings) and self.allows_without([smallest])

    def _lacks_a_mean(self) -> bool:
        """The lower half of the table marks each NaN."""
        return self.procedure == "means" and self.result is not None and (self.result["means"][len(self.result["means"]) // 2 :] == 1).any()

    def _asked(self, reason: str, needs: str) -> dict[str, str]:
        names = ["where", "folds", *(["label", "non_event", "event"] if self.args.get("classes", True) else [])]
        columns = {"rows": [], "sums": [self.args["columns"]], "variances": [self.call.columns(self.uneven)]}[needs]
        found = self._lenders({name: self.args[name] for name in names if name in self.args} | {"needs": needs}, *columns)
        return {lender: reason for lender, (is_able, _) in found.items() if not is_able}

    def _thinnest(self) -> dict[str, str]:
        """The lender with the fewest rows in either cohort sets the width of all the bins."""
        sides = ["expected"] if "actual_columns" in self.args else ["expected", "actual"]
        cohorts = [self._lenders({"where": self.args[side]} if side in self.args else {}) for side in sides]
        rows = {
            lender: min((own[lender][1] for own in cohorts if own[lender] != (True, 0)), default=float("inf"))
            for lender in reversed(cohorts[0])
            if lender in cohorts[-1]
        }
        thinnest = min(rows, key=rows.__getitem__, default=None)
        is_thin = thinnest is not None and rows[thinnest] < ROWS_FOR_ANY_BINS
        return {thinnest: "it has too few rows in a cohort to fill the bins"} if thinnest and is_thin else {}

    def _lenders(self, args: Mapping[str, Any], *columns: str) -> dict[str, tuple[bool, int]]:
        """Whether each could answer, and about how many rows it has in the cohort. There are none if the cohort is of one lender."""
        selection = self.call.selection
        lenders = sorted((held for held in selection.holdings if held.rows), key=lambda held: -held.rows)
        first = selection.formula(selection.variable(selection.dataset.columns[0]).term)
        given = {"data": selection.dataset.name, "columns": ", ".join([first, *columns]), **args}
        lines = self.call.snapshot.run("library:able", selection.datasets_read, given)["lenders"]
        if len(lines) != len(lenders):
            return {}
        return {held.site: (bool(is_able), round(rows)) for held, (is_able, rows) in zip(lenders, lines, strict=True)}
