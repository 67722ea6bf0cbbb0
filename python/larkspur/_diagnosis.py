"""Finds the lenders behind a refusal that names none, because the library's script went on after it."""

from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any

from . import errors
from ._selection import Variable
from .job import Result

if TYPE_CHECKING:
    from ._library import Call


@dataclass
class Question:
    """One job of the library. `uneven` are the columns whose variance some lender would not release."""

    call: "Call"
    procedure: str
    args: Mapping[str, Any]
    before: "Question | None" = None
    """The last job that the same `call` completed before it."""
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
            return {}
        if self.uneven:
            return self._asked("a few of its rows make up nearly all the variation in a column", "variances")
        return self._asked("it has too few rows in the cohort, or in one class of the label", "rows")

    def suspects(self, spare_rows: float) -> dict[str, str]:
        """The next lenders to leave out on trial, with the reason. Those that are only guessed at may hold so many rows."""
        holdings = sorted(self.call.selection.holdings, key=lambda held: held.rows)
        pieces = self._pieces() if self.procedure == "psi" and self.result else {}
        asked = [held for held in holdings if held.site in pieces]
        undivided = [held.site for held in asked if pieces[held.site] == 1]
        if found := [site for at, site in enumerate(undivided) if self.allows_without(undivided[: at + 1])]:
            return dict.fromkeys(found, "it has too few rows in a cohort to divide a bin that is too wide")
        if self.procedure == "psi":
            guess, reason = min(asked or holdings, key=lambda held: pieces.get(held.site, 0)), "it cannot fill the bins that the others allow"
        elif self.procedure == "validate" and any(held.as_of or held.earlier_versions for held in holdings):
            # In a book that rolls, bins rest on the rows that have changed, which no question counts. The smallest lenders have fewest.
            guess, reason = holdings[0], "too few of its rows have changed with its last publication"
        else:
            return {}
        return {guess.site: reason} if guess.rows <= spare_rows and self.allows_without([guess.site]) else {}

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
        selection = self.call.selection
        first = selection.formula(selection.variable(selection.dataset.columns[0]).term)
        given = {"data": selection.dataset.name, "columns": ", ".join([first, *columns]), "needs": needs}
        given |= {name: self.args[name] for name in names if name in self.args}
        able = _by_lender(self._run("able", given), "able")
        return {lender: reason for lender, is_able in able.items() if not is_able}

    def _pieces(self) -> dict[str, float]:
        """Into how few bins each lender divides one that is too wide, in either cohort. Cohorts that are apart had a job each."""
        jobs = [self, self.before] if "expected_cells" in self.args and self.before else [self]
        try:
            results = [self._run("psi", {**job.args, "by_lender": True}) for job in jobs]
        except (errors.TooFewRows, errors.PolicyDenied, errors.CrossSiteRows):
            return {}
        found = [_by_lender(result, name) for result in results for name in result if name.endswith(" pieces")]
        return {lender: min(own[lender] for own in found if lender in own) for one in found for lender in one}

    def _run(self, procedure: str, args: Mapping[str, Any]) -> Result:
        return self.call.snapshot.aside.run(f"library:{procedure}", self.call.selection.datasets_read, args)


def _by_lender(result: Result, output: str) -> dict[str, float]:
    return dict(zip(result._names[output][1] or (), result[output].ravel().tolist(), strict=True))
