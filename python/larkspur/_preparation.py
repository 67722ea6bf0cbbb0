"""The options that every estimator has for preparing its columns, and how they become fitted encoders."""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from numbers import Real

import numpy as np

from . import _arguments, errors, evidence
from ._bins import ONLY_MISSING, Bin, Bins, check_bins, grouped, indicators, union
from ._classing import Label, classed_variable
from ._encoders import Binned, Encoder, Numeric
from ._partition import Cell, partition_of
from ._quantiles import partition_near, quantile
from ._selection import Variable
from ._survey import Survey, Task, ask, optional, probe, require_accepted, together
from ._weighting import weighed, with_enough_weighted_rows

ENCODINGS = ("auto", "onehot", "woe")
DEFAULT_BINS = 10

CLIPPING_SLACK = 0.05
"""How much more than the share asked for may be clipped, to reach an edge that every site accepts."""


@dataclass(kw_only=True, eq=False, repr=False)
class Preparation:
    encoding: str | Mapping[str, str] = "auto"
    bins: Bins | Mapping[str, Bins] = DEFAULT_BINS
    # Gains weights of evidence that only rise or only fall. Off because it merges bins, and hides a true bend. Turn
    # it on where a scorecard must be monotonic. The gain was not measured. journal/0254 describes the bins.
    monotonic: bool = False
    # Gains exact standard errors where rare levels would have a part of the Hessian withheld: on the tutorial's data
    # 0.1 was enough, and 0.05 was not. Off because pooling levels changes the model. Raise it when `std_error` is
    # NaN. See journal/0256.
    min_frequency: float = 0.0
    impute: str | float | None = "mean"
    # Gains a coefficient for being missing. Off because it adds features that the caller did not name. Turn it on
    # where a gap itself says something about the borrower. The gain was not measured. See journal/1232.
    missing_indicator: bool = False
    # Gains a fit that a few extreme values cannot sway. Off because it changes the data, and slows the scan. Turn it
    # on for heavy-tailed columns. The gain was not measured. See journal/0163 and journal/0834.
    winsorize: float = 0.0

    def _check_preparation(self, variables: Sequence[Variable], has_classes: bool) -> None:
        chosen = self.encoding if isinstance(self.encoding, Mapping) else {variables[0].name: self.encoding}
        for name, encoding in chosen.items():
            _arguments.one_of("a column in encoding", name, [variable.name for variable in variables])
            _arguments.one_of("encoding", encoding, ENCODINGS)
            if encoding == "woe" and not has_classes:
                raise ValueError('encoding="woe" needs a model of a label with two classes')
        for name, bins in (self.bins if isinstance(self.bins, Mapping) else {variables[0].name: self.bins}).items():
            _arguments.one_of("a column in bins", name, [variable.name for variable in variables])
            check_bins(bins)
        _arguments.between("min_frequency", self.min_frequency, 0, 0.5)
        _arguments.between("winsorize", self.winsorize, 0, 0.25)
        _arguments.true_or_false("monotonic", self.monotonic)
        _arguments.true_or_false("missing_indicator", self.missing_indicator)
        if not (_arguments.is_number(self.impute) and math.isfinite(self.impute)):
            _arguments.one_of("impute, unless it is a number,", self.impute, ("mean", "median", None))
        self._require_effect(variables)

    def _require_effect(self, variables: Sequence[Variable]) -> None:
        """Refuses a parameter that the chosen encodings would pass over."""
        binned = [v.name for v in variables if self._encoding(v) != "auto" and not v.levels]
        edges = not isinstance(self.bins, Mapping | Real)
        if idle := [name for name in self.bins if name not in binned] if isinstance(self.bins, Mapping) else []:
            raise ValueError(f"bins for '{idle[0]}' need a number or a date, with encoding=\"onehot\" or \"woe\"")
        if edges and not binned:
            raise ValueError('edges in bins need a number or a date, with encoding="onehot" or "woe"')
        if self.monotonic and not any(self._encoding(variable) == "woe" for variable in variables):
            raise ValueError('monotonic=True needs encoding="woe"')

    def _encoding(self, variable: Variable) -> str:
        return self.encoding.get(variable.name, "auto") if isinstance(self.encoding, Mapping) else self.encoding

    def _learn(
        self, survey: Survey, variable: Variable, label: Label | None, weights: Variable | None
    ) -> Task[Encoder]:
        """Whatever is learned counts each row as often as its weight says."""
        encoding = self._encoding(variable)
        bins = self.bins.get(variable.name, DEFAULT_BINS) if isinstance(self.bins, Mapping) else self.bins
        if encoding == "woe" and label is not None:
            fine = yield from classed_variable(survey, variable, label, weights)
            classes = evidence.coarse_classes(fine, bins, self.monotonic).with_rare_pooled(self.min_frequency)
            return Binned(variable, classes.bins, evidence.weights(classes).tolist())

        def learn_alone(own: Survey) -> Task[Encoder]:
            weight = None if weights is None else own.selection.values(weights)
            if encoding == "onehot" or variable.kind == "text":
                return self._learn_bins(own, variable, bins, weight)
            return self._learn_numeric(own, variable, weight)

        return (yield from survey.at_sites_of(variable, learn_alone))

    def _learn_bins(self, survey: Survey, variable: Variable, bins: Bins, weights: str | None) -> Task[Encoder]:
        cells = yield from partition_of(survey, variable)
        if weights is not None:
            sizes_matter = self.min_frequency > 0 or not variable.levels
            under_weights = weighed if sizes_matter else with_enough_weighted_rows
            cells = yield from under_weights(survey, survey.selection.values(variable), cells, weights)
        return Binned(variable, self._pooled(cells, bins, survey.rows))

    def _pooled(self, cells: Sequence[Cell], bins: Bins, rows: int) -> list[Bin]:
        groups = grouped([cell.bin for cell in cells], [cell.count for cell in cells], bins)
        rare = [cell.bin for cell in cells if cell.bin.codes and cell.count < self.min_frequency * rows]
        common = [part for group in groups if (part := union(cell.bin for cell in cells[group])) not in rare]
        return [*common, union(rare)] if rare else common

    def _learn_numeric(self, survey: Survey, variable: Variable, weights: str | None) -> Task[Encoder]:
        values = survey.selection.values(variable)
        kinds = f"cbind(is.nan({values}), !is.nan({values}))"
        found = yield [probe(kinds, 2)] + [probe(f"{kinds} & {weights} > 0", 2)] * (weights is not None)
        missing, (weighted_missing, present) = found[0][0], found[-1]
        if present == 0:
            return Binned(variable, [ONLY_MISSING])
        if missing != 0 and self.impute is None:
            raise errors.ScriptError(f"'{variable.name}' has missing values", 'Give impute="mean", or filter them out.')
        if np.isnan(missing):
            yield from require_fillable(survey, variable)
        fill = float(self.impute) if isinstance(self.impute, Real) else math.nan
        if self.impute == "mean" and not np.isnan(found).any():
            [fill] = yield from ask(optional(_mean_dml(values, weights, complete=missing == 0)))
        by_median = self.impute is not None and not math.isfinite(fill)
        shares = [0.5] * by_median + [self.winsorize, 1 - self.winsorize] * bool(self.winsorize)
        cells = (yield from partition_near(survey, variable, shares, weights)) if shares else []
        fill = float(quantile(cells, 0.5).value if by_median else fill)
        if math.isnan(fill) and missing != 0:
            raise errors.TooFewRows(
                f"'{variable.name}' has missing values, and some lender has too few rows to learn a fill from",
                f'Give impute=<a number>, or "fillna({variable.expression}, <a number>)", or widen `where`.',
            )
        lower, upper = (yield from _limits(values, cells, self.winsorize)) if self.winsorize else (-math.inf, math.inf)
        if self.winsorize:
            yield from _warn_if_unclipped(variable, values, cells, (lower, upper))
        indicator = self.missing_indicator and missing == 1 and weighted_missing == 1
        return Numeric(variable, fill, lower, upper, bool(missing == 0), bool(indicator))


def require_fillable(survey: Survey, variable: Variable) -> Task[None]:
    """A site lets a few gaps be filled only in a stored column, since an expression can put them where it likes."""
    if variable.term.operator == "column":
        return
    filled = Numeric(variable, fill=0).basis_dml(survey.selection.values(variable))
    if np.isnan((yield from ask(probe(f"{filled} <= Inf", 1)))[0]):
        yield from require_accepted(survey, variable)
        raise errors.TooFewRows(
            f"'{variable.name}' is missing or infinite in only a few rows at some lender, which a fill would pick out",
            'Fit on an expression that has no gaps, such as "log(max(fillna(x, 1), 1))" for "log(x)". '
            'Or give encoding="woe" or "onehot", which put those rows in a bin with others.',
        )


def _mean_dml(values: str, weights: str | None, complete: bool) -> str:
    if complete:
        return f"mean({values})" if weights is None else f"sum({values} * {weights}) / sum({weights})"
    times = "" if weights is None else f" * {weights}"
    return f"sum(replace(target = {values}, pattern = NaN, replacement = 0){times}) / sum((!is.nan({values})){times})"


def _limits(values: str, cells: Sequence[Cell], share: float) -> Task[tuple[float, float]]:
    """Clips only at edges of the partition. Clipping a few rows would give away their sum, beside the unclipped one."""
    cells = [cell for cell in cells if cell.bin.is_interval]
    if len(cells) < 3:
        return -math.inf, math.inf
    edges = [cell.bin.upper for cell in cells[:-1]]
    below = np.cumsum([cell.count for cell in cells[:-1]]) / sum(cell.count - cell.absent for cell in cells)
    lows = [(edge, Bin(-math.inf, math.nextafter(edge, -math.inf)), part) for edge, part in zip(edges[:-1], below)]
    highs = [(edge, Bin(edge, math.inf), 1 - part) for edge, part in zip(edges[1:], below[1:])]
    lower, upper = yield from together(_nearest_limit(values, side, share) for side in (lows, highs))
    lower = -math.inf if lower is None else lower
    return lower, math.inf if upper is None or upper <= lower else upper


def _warn_if_unclipped(
    variable: Variable, values: str, cells: Sequence[Cell], limits: tuple[float, float]
) -> Task[None]:
    """A flag has nothing to clip, and nor has an end whose bin holds one value."""
    intervals = [cell for cell in cells if cell.bin.is_interval]
    ends = zip(("low", "high"), limits, intervals[:1] + intervals[-1:])
    unclipped = [name for name, limit, cell in ends if math.isinf(limit) and not cell.pure]
    if not unclipped or variable.kind == "boolean":
        return
    [others] = yield from ask(probe(f"({values} != 0) & ({values} != 1) & !is.nan({values})", 1))
    if others != 0:
        _arguments.warn(
            f"winsorize clips no {' or '.join(unclipped)} values of '{variable.name}': some lender has too few rows "
            "there. Raise winsorize, widen `where`, or give limits of your own, as in "
            f'"min(max({variable.expression}, <low>), <high>)".'
        )


def _nearest_limit(values: str, limits: list[tuple[float, Bin, float]], share: float) -> Task[float | None]:
    """Each limit comes with the rows that it would change, and their share."""
    limits = sorted((one for one in limits if one[2] <= share + CLIPPING_SLACK), key=lambda one: abs(one[2] - share))
    if not limits:
        return None
    found = yield from ask(probe(indicators(values, [changed for _, changed, _ in limits]), len(limits)))
    return next((edge for (edge, _, _), answer in zip(limits, found) if not np.isnan(answer)), None)
