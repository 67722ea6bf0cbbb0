"""Puts what the library's procedures find wrong into the terms of the analyst's call."""

import math
from collections.abc import Mapping

from . import _arguments
from ._coding import MISSING, edge_text
from ._expressions import spelled
from ._selection import Selection, Variable
from .errors import LarkspurError, NumericallyUnstable, ScriptError, TooFewRows

ROLES = {"the label": "the label ", "the weight": "sample_weight ", "the offset": "offset "}
REMEDIES = {
    "NARROW_FILTER": "Each lender needs 50 rows, or none, on either side of every condition. Widen `where`.",
    "DOMINATED_CELL": "One or two rows outweigh the rest at that lender. Try winsorize=0.01, or a logarithm.",
    "NEARLY_CONSTANT": "All but a few of that lender's rows have one value. Leave the column out, or widen `where`.",
}
FEWER_PARTS = "use fewer folds, cut `where` by fewer columns, or leave out the lender that has those rows"
KEEP_APART = f"To keep them apart, {FEWER_PARTS}."
TYPED_FILL = "Give impute=<a number> only at sites that admit any script."
IF_DERIVED = "At sites that admit only the library, the owners must first list such an expression under `derived`."
IF_SEGMENT = "At sites that admit only the library, `where` can test only the columns that the owners list under `segments`."
UNSTABLE = (
    "Some columns may depend on others, or a level may have only one class of the label. "
    "Leave one out of `columns`, raise `min_frequency`, add a penalty, or loosen `tolerance`."
)


def put_in_own_terms(error: LarkspurError, selection: Selection) -> None:
    """The analyst did not write the script, so an error names the call's arguments in place of a line."""
    if error.line is None:
        return
    cohort = f" where {selection.where}" if selection.where else ""
    error.message += f" (in '{selection.dataset.name}'{cohort})"
    error.line = error.source = None
    if isinstance(error, TooFewRows):
        error.hint = REMEDIES.get(error.refusal.get("rule", ""), "Widen `where`, or leave that column out.")
        if error.refusal.get("can_leave_out"):
            sites = '", "'.join(sorted([error.refusal["site"], *error.refusal["other_sites"]]))
            error.hint += f' Or use consortium.without("{sites}"), or consortium.where_able().'
    elif isinstance(error, NumericallyUnstable):
        error.hint = UNSTABLE
    elif isinstance(error, ScriptError):
        error.hint = None


def error(
    subject: str, problem: str, detail: str, variables: Mapping[str, Variable], where: str | None
) -> LarkspurError | None:
    match subject, problem:
        case "the cohort", "is empty":
            return ScriptError(f"the cohort is empty: no row has {where or 'its condition'}")
        case "the columns", "have a rare pair of levels":
            return TooFewRows(
                "some lender has only a few rows in some pair of the columns' levels",
                "Pool more levels with min_frequency, or leave out the text columns.",
            )
        case "the score", "has missing values":
            return ScriptError("some rows have no score", f"Leave them out with notna(...) in `where`. {IF_SEGMENT}")
        case "the score", "picks out a few rows":
            return TooFewRows("a part of the prediction picks out only a few rows at some lender", "Widen the cohorts.")
        case "the score", "is lost to infinite values":
            remedy = f'Leave them out, as with "notna(ratio / 1)" in `where`. {IF_SEGMENT}'
            return ScriptError("some rows have infinite values that leave them no score", remedy)
    if subject not in variables:
        return None
    if problem == "is derived, and cannot be one-hot here":
        return ScriptError(
            f"'{variables[subject].name}' is a derived number, which has no one-hot bins at sites that approve their scripts",
            'Bin the stored column, keep this one a number, or give it the encoding "woe".',
        )
    if problem == "tests a column with missing values":
        label = variables[subject]
        column = spelled(label.outcomes[round(float(detail)) - 1].name)
        # Another column may settle the label of such a row.
        test = label.name if len(set(label.term.columns())) == 1 else "<its test>"
        return ScriptError(
            f"the label '{label.name}' is not known in every row, since {column} has missing values",
            f'Add "notna({column})" to `where`, or leave out the lender that lacks them. {IF_SEGMENT} '
            f"To count a gap as failing the test, write 'notna({column}) and ({test})' in that test's place.",
        )
    of_role = _of_role(ROLES[subject], variables[subject], problem, where) if subject in ROLES else None
    return of_role or _of_column(variables[subject], problem, detail)


def unfilled(variable: Variable) -> str:
    return f"'{variable.name}' has missing values, and this model has nothing to fill them with"


def lost_edges(variable: Variable) -> TooFewRows:
    return TooFewRows(
        f"the sites allow no edge of '{variable.name}' beside another column: an earlier column orders the rows nearly "
        "alike, or some segment, fold or append has too few rows",
        f"Use that earlier column in its place, or ask the owners to put this one first. Otherwise {FEWER_PARTS}.",
    )


def warn(variable: Variable, problem: str, detail: str) -> None:
    if problem == "had its levels merged by their order":
        _arguments.warn(
            f"levels of '{variable.name}' were merged by their order and not by their risk, since some lender has too "
            "few of a class in one. Check the bins. Owners who declare the label under `outcomes` keep more levels apart, "
            "unless the column is a partner's."
        )
    elif problem == "has its gaps in an interval":
        _arguments.warn(
            f"the many rows in which '{variable.name}' is missing share a bin with others, since its column has both "
            'zeros and gaps. Bin the column itself or "log(1 + x)", or turn a ratio upside down.'
        )
    elif problem == "has gaps that cannot be counted":
        _arguments.warn(
            f"the quantiles of '{variable.name}' rank its gaps as high values, since some segment, fold or append has "
            "too few gaps to count. Their bounds hold, but their estimates may be too high."
        )
    elif problem == "takes the certified fill":
        _arguments.warn(
            f"the gaps of '{variable.name}' are filled with {edge_text(float(detail), variable.kind)}: some lender has "
            'only a few of them, and takes no other fill. Give impute="fixed" to accept that without this warning.'
        )
    elif problem == "has a few gaps that the model treats otherwise":
        _arguments.warn(
            f"exact measures are withheld: some lender lacks '{variable.name}' in only a few of these rows, and the model "
            "gives them another fill or bin than a new fit would. Fit it again on today's rows, with the same `where`."
        )
    elif problem == "has a rare value":
        _arguments.warn(
            f"'{variable.name}' has only one bin, since more would single out the handful of rows with a rare value "
            "at some lender. Keep it a number, or ask the owners to pool its rare values."
        )
    elif problem == "has lost its edges":
        refusal = lost_edges(variable)
        _arguments.warn(f"{refusal.message}. {refusal.hint}")
    elif problem == "has levels that cannot be kept apart":
        _arguments.warn(f"bins were merged: {_inseparable(variable, detail)}. {KEEP_APART}")
    elif problem == "has numbers beyond the last edge":
        _arguments.warn(
            f"many values of '{variable.name}' are beyond 1e17 in size, where bins are not divided. "
            f'Scale it, as in "({variable.expression}) / 1e9". {IF_DERIVED}'
        )
    elif problem == "is not clipped":
        _arguments.warn(
            f"winsorize clips no {detail} values of '{variable.name}': some lender has too few rows "
            "there, or a few gaps among whole numbers, or an earlier column orders the rows nearly alike. "
            "Raise winsorize, widen `where`, or give limits of your own, as in "
            f'"min(max({variable.expression}, <low>), <high>)". {IF_DERIVED}'
        )


def _inseparable(variable: Variable, codes: str) -> str:
    names = [
        MISSING if math.isnan(code) else variable.levels.get(code) or edge_text(code, variable.kind)
        for code in map(float, codes.split())
    ]
    levels = " and ".join(f"'{name}'" for name in names) + " and the bin beside it" * (len(names) == 1)
    return (
        f"{levels} of '{variable.name}' cannot be kept apart, since that would single out a few rows "
        "of some lender, or of one of its segments, folds or appends"
    )


def _of_role(role: str, variable: Variable, problem: str, where: str | None) -> LarkspurError | None:
    name, expression = variable.name, variable.expression
    match problem:
        case "has missing values":
            return ScriptError(f"{role}'{name}' {problem}", f"{variable.hint_to_filter} {IF_SEGMENT}")
        case "has infinite values":
            return ScriptError(f"{role}'{name}' {problem}", f'Add "notna(({expression}) / 1)" to `where`. {IF_SEGMENT}')
        case "has negative values":
            return ScriptError(f"{role}'{name}' {problem}")
        case "is 0 in every row":
            return ScriptError(f"every weight is 0 in '{name}'")
        case "lies mostly in a few rows":
            return TooFewRows(f"at some lender, a few rows have most of a class's weight in '{name}'", "Cap the weights.")
        case "has a class without weight":
            return ScriptError(f"sample_weight is 0 in every row of one class of '{name}'")
        case "does not have two classes":
            return ScriptError(
                f"the labels must be {' or '.join(map(repr, variable.classes))}, with some of each, in '{name}'",
                f"If it is coded otherwise, give a condition as the label, such as '{expression} == 2'. {IF_DERIVED}",
            )
        case "has a few non-events" | "has a few events":
            scarce, cohort = variable.classes[problem == "has a few events"], f" where {where}" if where else ""
            return TooFewRows(
                f"some lender has only a few rows in which {name} is {scarce!r}{cohort}",
                "Each lender needs 50 of each class, or none, in every segment of the columns that `where` tests. Widen it, or use fewer folds.",
            )
    return None


def _of_column(variable: Variable, problem: str, detail: str) -> LarkspurError:
    name, expression = variable.name, variable.expression
    match problem:
        case "has missing values":
            return ScriptError(f"'{name}' {problem}", 'Give impute="auto", or filter them out.')
        case "has missing values, and no fill":
            remedy = f'{variable.hint_to_filter} {IF_SEGMENT} Or fit with impute="fixed". {TYPED_FILL}'
            return ScriptError(unfilled(variable), remedy)
        case "has infinite values":
            return ScriptError(
                f"'{name}' {problem}",
                f'To count them as missing, give "({expression}) / 1" in its place. {IF_DERIVED} '
                'Or give encoding="woe" or "onehot", which put them in the outermost bins.',
            )
        case "picks out a few rows":
            return TooFewRows(
                f"a part of the expression '{name}' picks out only a few rows at some lender",
                "A condition that multiplies, and fillna of a derived value, need 50 rows or none on either side. "
                f'Widen that condition, leave the gaps to `impute`, or bound the argument, as in "log(max(x, 1))". {IF_DERIVED}',
            )
        case "has a few gaps that cannot be filled":
            return TooFewRows(
                f"'{name}' is missing or infinite in only a few rows at some lender, which a fill would pick out",
                f'Fit on an expression that has no gaps, such as "log(max(fillna(x, 1), 1))" for "log(x)". {IF_DERIVED} '
                'Or give encoding="woe" or "onehot", which put those rows in a bin with others.',
            )
        case "has a few gaps that take another fill":
            asked, fixed = (edge_text(float(f"{float(fill):.9g}"), variable.kind) for fill in detail.split())
            return TooFewRows(
                f"the gaps of '{name}' cannot be filled with {asked}: some lender has only a few of them, "
                f"or nearly the same as in another column, and sites that approve their scripts then take no fill but {fixed}",
                f'Give impute="fixed" to fill them with {fixed}. Or bin the column with encoding="woe" or "onehot", '
                "or leave out that lender, or ask its owner to fill the gaps.",
            )
        case "has a few gaps, and no common fill":
            return TooFewRows(
                f"the gaps of '{name}' cannot be filled: several lenders have only a few of them, and each takes a fill of its own",
                'Bin the column with encoding="woe" or "onehot", or leave out such a lender, '
                'or ask the owners to agree on a number under "fills" in the schema.',
            )
        case "has levels that cannot be kept apart":
            remedy = "Give merge_levels=True to let them share a coefficient."
            return TooFewRows(_inseparable(variable, detail), f"{remedy} {KEEP_APART}")
        case "has lost its edges":
            return lost_edges(variable)
        case "has many rows on the edges of its bins":
            return TooFewRows(
                f"'{name}' has no bins at sites that approve their scripts: it must take those of its column, or of "
                "the inverse ratio, and many rows lie within rounding of their edges",
                "Bin the stored column in place of its logarithm, root or square. Turn a ratio upside down. "
                "Either tells as much of the label.",
            )
        case "has no mean that the sites release":
            return TooFewRows(
                f"the gaps of '{name}' cannot be filled with its mean, which would tell of a few rows at some lender",
                f'Give impute="median" or impute="fixed", or widen `where`. {TYPED_FILL}',
            )
        case "has too few rows for a fill":
            return TooFewRows(
                f"'{name}' has missing values, and some lender has too few rows to learn a fill from",
                f'Widen `where`, or try impute="fixed". {TYPED_FILL}',
            )
        case "does not keep the order of its rows":
            return TooFewRows(
                f"'{name}' has no bins at sites that approve their scripts: it is of a column with negative values, "
                "or with both zeros and a few gaps",
                "Bin the stored column in place of its logarithm, root or square. Turn a ratio upside down.",
            )
        case "is too small":
            remedy = f'Scale it, as in "({expression}) / {float(detail):.0e}". {IF_DERIVED}'
            return NumericallyUnstable(f"the values of '{name}' are too small to be squared", remedy)
        case "varies in its last digits":
            remedy = f'Leave it out of `columns`, or centre it, as in "({expression}) - {float(detail):.15g}". {IF_DERIVED}'
            return NumericallyUnstable(f"the values of '{name}' differ only in their last digits", remedy)
    return ScriptError(f"'{name}' {problem}")
