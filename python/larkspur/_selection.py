"""Turns names of datasets and columns, and a cohort filter, into arguments of the library, or into DML that reads them."""

import re
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, replace
from typing import Any

from . import _dml, errors
from ._expressions import LOGICAL, Term, chain, condition, finite, parse, spelled
from ._spelling import OTHER
from .catalog import Column, Dataset, Holding, suggestion

Columns = str | Sequence[str] | None

SPLINE = re.compile(r"\s*spline\((?P<column>.+),\s*(?:df\s*=\s*)?(?P<pieces>\d+)\s*\)(?:\[(?P<piece>\d+)\])?\s*")
"""As in `spline(age, 4)`, which stands for its pieces from `spline(age, 4)[1]` to `spline(age, 4)[4]`."""

MOST_PIECES = 20


@dataclass(frozen=True)
class Variable:
    """A column, or an expression of columns, under the name that the analyst gave."""

    name: str
    term: Term

    @property
    def kind(self) -> str:
        return self.term.kind

    @property
    def piece(self) -> tuple[int, int]:
        """Which of a spline's pieces it is, and of how many. Any other variable is the first of one."""
        found = SPLINE.fullmatch(self.name)
        return (int(found["piece"]), int(found["pieces"])) if found and found["piece"] else (1, 1)

    @property
    def column_name(self) -> str:
        """For a piece of a spline, that of its column."""
        found = SPLINE.fullmatch(self.name)
        return found["column"].strip() if found and found["piece"] else self.name

    @property
    def expression(self) -> str:
        """For a hint that shows what to write."""
        return spelled(self.term.operands[0].name) if self.term.operator == "column" else self.name

    @property
    def hint_to_filter(self) -> str:
        return f'Add "notna({self.expression})" to `where`.'

    @property
    def outcomes(self) -> list[Column]:
        """As a label: the columns that its conditions test, but for those whose gaps it provides for.

        The library finds the same ones, and numbers them in this order.
        """
        terms = self.term.terms()
        provided = {column for term in terms if term.operator in ("isna", "notna", "fillna") for column in term.columns()}
        tested = (column for term in terms if term.operator in LOGICAL for column in term.columns())
        return [column for column in dict.fromkeys(tested) if column not in provided]

    @property
    def levels(self) -> dict[float, str]:
        """By their codes. Numbers and dates have none."""
        if self.kind == "text":
            return {code + 1.0: level for code, level in enumerate(self.term.operands[0].levels)}
        return {0.0: "False", 1.0: "True"} if self.kind == "boolean" else {}

    @property
    def classes(self) -> list[Any]:
        """As a label. As in scikit-learn they are sorted, and the second is the event."""
        if self.kind == "text":
            return sorted(level for level in self.levels.values() if level != OTHER)
        return [False, True] if self.kind == "boolean" else [0, 1]


class Selection:
    """The rows of a dataset that pass a filter, and the lines of DML that define values on them.

    A column is named as `column` if it is in the main dataset, as `dataset.column`, or as a dataset that has one.
    """

    def __init__(
        self,
        catalog: Mapping[str, Dataset],
        dataset: str,
        where: str | None = None,
        require_unknown: Callable[[str], None] = lambda _: None,
        of_some_sites: bool = False,
    ) -> None:
        """`require_unknown` is given a name that the catalog lacks, and raises if a site has such a dataset all the same."""
        if not isinstance(dataset, str):
            raise TypeError(f"the rows stay at the sites: give a dataset's name, not a {type(dataset).__name__}")
        if dataset not in catalog:
            require_unknown(dataset)
            raise ValueError(f"there is no dataset '{dataset}'{suggestion(dataset, catalog)}")
        if not isinstance(where, str | None):
            raise TypeError(f"where must be text such as 'age <= 30', not a {type(where).__name__}")
        self.dataset = catalog[dataset]
        self.where = where
        self.datasets_read: set[str] = set()
        self._catalog = catalog
        self._require_unknown = require_unknown
        self._of_some_sites = of_some_sites
        self._names: dict[str, str] = {}
        conditions = [] if where is None else self._filter(where).conjuncts()
        site = self._site_term = next((one for one in conditions if one.operator == "site"), None)
        self.holdings = self.dataset.federation_map if site is None else [self._holding(*site.operands)]
        self._site = None if site is None else self.holdings[0].site
        self._conditions = [one for one in conditions if one is not site]
        self._cohort = self._define(self._dml(chain("And", self._conditions)), "cohort") if self._conditions else None

    def variable(self, name: str) -> Variable:
        """Where a derived column is infinite, as after a division by zero, it counts as missing."""
        if not isinstance(name, str):
            raise TypeError(f"the rows stay at the sites: give a column's name, not a {type(name).__name__}")
        dataset, _, column = name.partition(".")
        plain = name.replace(" ", "_").isidentifier() and not {"not", "and", "or"} & set(name.split())
        if plain or name in self.dataset.columns or name in self._catalog or self._holds(dataset, column):
            return Variable(name, Term("column", (self._column(name),)))
        return Variable(name, finite(parse(name, self._column)))

    def variables(self, columns: Columns, but: Sequence[str | None] = (), features: bool = False) -> list[Variable]:
        """By default, every column of the main dataset but those behind `but`, such as the label. `features` may be splines."""
        if columns is None:
            used = [column for name in but if name is not None for column in self.variable(name).term.columns()]
            taken = {self._find(column.name) for column in used}
            columns = [name for name in self.dataset.columns if self._find(name) not in taken]
        names = [columns] if isinstance(columns, str) else list(columns)
        if not names:
            raise ValueError("choose at least one column")
        variables = [one for name in names for one in (self._pieces(name) if features else None) or [self.variable(name)]]
        if repeated := next((name for name in names if names.count(name) > 1), None):
            raise ValueError(f"the column '{repeated}' is chosen twice")
        return variables

    def formula(self, term: Term, qualified: bool = False) -> str:
        """A `qualified` one names each column's dataset, for a job whose main dataset is another."""

        def name_of(name: str) -> str:
            dataset, column = self._find(name)
            self.datasets_read.add(dataset)
            return _dml.name(f"{dataset}.{column}" if qualified else name)

        self._require_same_meaning(term)
        self.datasets_read.add(self.dataset.name)
        place = f", {name_of(self.dataset.columns[0])}" if qualified else ""
        if term is self._site_term:
            return f"site({_dml.string(term.operands[0])}{place})"
        return term.formula(name_of, place)

    def counterpart(self, term: Term, main: "Selection") -> str:
        """The formula of a term that a job compares, code by code, with the same term in its `main` dataset."""
        for name in (column.name for column in term.columns()):
            if self._column(name) != main._column(name):
                raise ValueError(
                    f"'{name}' has another kind or other levels in '{self.dataset.name}' than in '{main.dataset.name}'"
                )
        return self.formula(term, qualified=True)

    def cohort(self, qualified: bool = False) -> str | None:
        """The filter as a formula."""
        terms = [self._site_term, chain("And", self._conditions) if self._conditions else None]
        return " & ".join(self.formula(term, qualified) for term in terms if term) or None

    def values(self, variable: Variable) -> str:
        """The name, in the script, of a variable's values on the cohort."""
        name = self._on_cohort(self._dml(variable.term))
        if variable.kind != "text":
            return name
        [column] = variable.term.columns()
        new = sorted(set(self._column(column.name).levels) - set(column.levels))
        return _dml.Text(name, {code: [level, *new * (level == OTHER)] for code, level in variable.levels.items()})

    def short_name(self, name: str) -> str | None:
        """`dataset.column` without the dataset, unless that is the name of another column."""
        holder, column = self._find(name)
        is_other = holder != self.dataset.name and column in self.dataset.columns
        return column if name == f"{holder}.{column}" and not is_other else None

    def sites(self, variable: Variable) -> frozenset[str]:
        """Those that hold its columns."""
        return self._sites(variable.term)

    def define(self, dml: str) -> str:
        return self._define(dml, "value")

    def defines(self, name: str) -> bool:
        return name in self._names.values()

    def script(self) -> str:
        """Defines every name that has been given out."""
        return "".join(f"{name} = {dml}\n" for dml, name in self._names.items())

    def _pieces(self, name: str) -> list[Variable]:
        """Empty unless the name is that of a spline, or of one of its pieces."""
        found = SPLINE.fullmatch(name) if isinstance(name, str) and name not in self.dataset.columns else None
        if not found:
            return []
        column, pieces = self.variable(found["column"].strip()), int(found["pieces"])
        if column.levels or not 2 <= pieces <= MOST_PIECES or not 1 <= int(found["piece"] or 1) <= pieces:
            raise ValueError(f"'{name}' must have a number or a date, and from 2 to {MOST_PIECES} pieces, as in 'spline(age, 4)'")
        names = [name] if found["piece"] else [f"{name}[{piece}]" for piece in range(1, pieces + 1)]
        return [Variable(one, column.term) for one in names]

    def _sites(self, term: Term) -> frozenset[str]:
        datasets = [self._catalog[self._find(column.name)[0]] for column in term.columns()]
        datasets += [self.dataset for part in term.terms() if part.operator == "fold"]
        return frozenset(held.site for dataset in datasets for held in dataset.federation_map)

    def _on_cohort(self, dml: str) -> str:
        kept = f'removeEmpty(target = {dml}, margin = "rows", select = {self._cohort})'
        return self._define(dml if self._cohort is None else kept, "column")

    def _filter(self, where: str) -> Term:
        term = parse(where, self._column)
        if term.kind != "boolean" and (term.kind != "number" or term.operator != "column"):
            raise ValueError(f"where must be a condition such as 'age <= 30' or 'fold(5, 7) != 1', not '{where}'")
        return condition(term)

    def _holding(self, site: str) -> Holding:
        holdings = {held.site: held for held in self.dataset.federation_map if held.rows > 0}
        if site not in holdings:
            raise ValueError(f"'{self.dataset.name}' has no rows at a site '{site}'{suggestion(site, holdings)}")
        return holdings[site]

    def _define(self, dml: str, prefix: str) -> str:
        return self._names.setdefault(dml, f"{prefix}{len(self._names) + 1}")

    def _read(self, dataset: str) -> str:
        self.datasets_read.add(dataset)
        sites = [held.site for held in self._catalog[dataset].federation_map]
        # A site that holds all the borrowers has no part of a dataset at other sites to choose.
        is_whole = self._site not in sites and self.holdings == self.dataset.federation_map
        rows = "" if self._site is None or is_whole else f"[{_dml.string(self._site)}, ]"
        return self._define(f"read({_dml.string(dataset)}){rows}", "data")

    def _dml(self, term: Term) -> str:
        self._require_same_meaning(term)
        return term.dml(self._column_dml, lambda: self._read(self.dataset.name))

    def _column_dml(self, name: str) -> str:
        dataset, column = self._find(name)
        return f"{self._read(dataset)}[, {_dml.string(column)}]"

    def _require_same_meaning(self, term: Term) -> None:
        """A fitted model knows its levels by name, so they may have moved, and others may have joined them."""
        for column in term.columns():
            found, place = self._column(column.name), f"'{column.name}' in '{self.dataset.name}'"
            if found.kind != column.kind:
                raise ValueError(f"{place} is {found.kind}, and was {column.kind} in the fit: fit the model again")
            if found.is_duration != column.is_duration:
                raise ValueError(f"{place} has changed between plain numbers and durations: fit the model again")
            if gone := set(column.levels) - set(found.levels):
                raise ValueError(f"{place} lacks the model's level '{min(gone)}': fit the model again")
            if (new := set(found.levels) - set(column.levels)) and term.names_level(column, OTHER):
                raise ValueError(f"the model tests {place} for {OTHER}, which has lost '{min(new)}': fit it again")

    def _holds(self, dataset: str, column: str) -> bool:
        return dataset in self._catalog and column in self._catalog[dataset].columns

    def _column(self, name: str) -> Column:
        dataset, column = self._find(name)
        return replace(self._catalog[dataset].schema[column], name=name)

    def _find(self, name: str) -> tuple[str, str]:
        dataset, _, column = name.partition(".")
        if name in self.dataset.columns:
            holder, column = self.dataset, name
        elif name not in self._catalog and dataset not in self._catalog:
            for candidate in dict.fromkeys([dataset, name]):
                self._require_unknown(candidate)
            holder, column = self.dataset, name
        elif name in self._catalog:
            holder = self._catalog[name]
            if len(holder.columns) > 1:
                raise ValueError(f"'{name}' has several columns: name one, as in '{name}.{holder.columns[0]}'")
            column = holder.columns[0]
        else:
            holder = self._catalog[dataset]
        holder.position(column)
        if holder is not self.dataset and holder.name not in self.dataset.same_keys_as:
            if self._of_some_sites and len(holder.federation_map) == 1 and holder.rows > self.dataset.rows:
                raise errors.KeyMismatch(
                    f"'{name}' cannot stand beside the rows of '{self.dataset.name}': '{holder.name}' has more borrowers "
                    "than this client's lenders, and unless it is linked it joins only with all of them",
                    f"Leave out no lender, or ask its owner to link '{holder.name}': see docs/linking.md.",
                )
            raise errors.KeyMismatch(
                f"'{name}' cannot stand beside the rows of '{self.dataset.name}': '{holder.name}' has other keys",
                f"To see it by itself, give '{holder.name}' as the dataset.",
            )
        return holder.name, column
