"""pandas is used where it is installed, and never required."""

from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

Matrix = NDArray[np.float64]


class _LabelledArray(np.ndarray[Any, np.dtype[np.float64]]):
    """An array that prints its labels. A slice of it, or anything computed from it, has none."""

    _labels: tuple[Sequence[Any], Sequence[Any]] | None = None

    @staticmethod
    def of(values: Matrix, index: Sequence[Any] | None, columns: Sequence[Any] | None) -> "_LabelledArray":
        table = values.view(_LabelledArray)
        rows, cols = values.shape
        table._labels = (range(rows) if index is None else index, range(cols) if columns is None else columns)
        if tuple(map(len, table._labels)) != values.shape:
            raise ValueError(f"the labels do not fit a table of {rows} x {cols}")
        return table

    def __repr__(self) -> str:
        plain = np.asarray(self)
        if self._labels is None or self.size > np.get_printoptions()["threshold"]:
            return repr(plain)
        index, columns = self._labels
        lines = [["", *map(str, columns)]]
        lines += [[str(label), *(f"{value:.6g}" for value in row)] for label, row in zip(index, plain)]
        first, *widths = (max(map(len, column)) for column in zip(*lines))
        return "\n".join("  ".join([label.ljust(first), *map(str.rjust, cells, widths)]) for label, *cells in lines)

    __str__ = __repr__


def labelled(values: Matrix, index: Sequence[Any] | None, columns: Sequence[Any] | None) -> Any:
    try:
        import pandas
    except ImportError:
        return _LabelledArray.of(values, index, columns)
    return pandas.DataFrame(values, index=index, columns=columns)


def table(columns: Mapping[str, Any], index: Sequence[Any]) -> Any:
    """A frame with these columns. Without pandas, an array of those that hold numbers."""
    try:
        import pandas
    except ImportError:
        numbers = {name: cells for name, cells in columns.items() if np.asarray(cells).dtype.kind in "fiub"}
        return _LabelledArray.of(np.column_stack(list(numbers.values())).astype(float), index, list(numbers))
    return pandas.DataFrame(columns, index=index)
