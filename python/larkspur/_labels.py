"""pandas is used where it is installed, and never required."""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

Matrix = NDArray[np.float64]


def labelled(values: Matrix, index: Sequence[Any] | None, columns: Sequence[Any] | None) -> Any:
    try:
        import pandas
    except ImportError:
        return values
    return pandas.DataFrame(values, index=index, columns=columns)
