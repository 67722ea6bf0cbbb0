"""The options that every estimator has for preparing its columns."""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from numbers import Real
from typing import Any

from . import _arguments, _dml
from ._bins import Bins, check_bins, edges_of, most_of
from ._selection import Variable

ENCODINGS = ("auto", "onehot", "woe")
DEFAULT_BINS = 10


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
    impute: str | float | None = "auto"
    # Gains a coefficient for being missing. Off because it adds features that the caller did not name. Turn it on
    # where a gap itself says something about the borrower. The gain was not measured. See journal/1232.
    missing_indicator: bool = False
    # Gains a fit that a few extreme values cannot sway. Off because it changes the data, and slows the scan. Turn it
    # on for heavy-tailed columns. The gain was not measured. See journal/0163 and journal/0834.
    winsorize: float = 0.0
    # Gains a one-hot fit where a level has only a row or two in some segment, fold or append. Off because that level
    # then shares the largest one's coefficient. Turn it on if the levels that the refusal names do not matter to you.
    # See journal/2203.
    merge_levels: bool = False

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
        _arguments.true_or_false("merge_levels", self.merge_levels)
        if not (_arguments.is_number(self.impute) and math.isfinite(self.impute)):
            _arguments.one_of("impute, unless it is a number,", self.impute, ("auto", "mean", "median", "fixed", None))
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
        if variable.piece[1] > 1:
            return "auto"
        return self.encoding.get(variable.name, "auto") if isinstance(self.encoding, Mapping) else self.encoding

    def _bins(self, variable: Variable) -> Bins:
        return self.bins.get(variable.name, DEFAULT_BINS) if isinstance(self.bins, Mapping) else self.bins

    def _preparation(self, variables: Sequence[Variable]) -> dict[str, Any]:
        """As the arguments of prepare.dml."""
        edges = [(edge, column) for column, one in enumerate(variables, 1) for edge in edges_of(self._bins(one))]
        piece, pieces = zip(*(one.piece for one in variables), strict=True)
        return {
            **({"piece": _dml.numbers(piece), "pieces": _dml.numbers(pieces)} if max(pieces) > 1 else {}),
            "encodings": _dml.numbers(ENCODINGS.index(self._encoding(one)) for one in variables),
            "bins": _dml.numbers(most_of(self._bins(one)) for one in variables),
            "edges": _dml.numbers(edge for edge, _ in edges) or None,
            "edge_columns": _dml.numbers(column for _, column in edges) or None,
            "monotonic": bool(self.monotonic),
            "min_frequency": float(self.min_frequency),
            "winsorize": float(self.winsorize),
            "missing_indicator": bool(self.missing_indicator),
            "merge_levels": bool(self.merge_levels),
            **({"fill": float(self.impute)} if isinstance(self.impute, Real) else {"impute": self.impute or "none"}),
        }
