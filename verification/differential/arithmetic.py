"""Three ways to round. Where they disagree, a script has no one answer."""

from functools import reduce

import numpy as np

_DEAR_TO_SHUFFLE = 60_000  # cells. Larger factors are only cut in parts.
_LONGEST_PLAIN_SUM = 256


class Double:
    """NumPy's own arithmetic: the centralized computation that a result is held to."""

    type = np.float64

    def sum(self, terms: np.ndarray, axis: int) -> np.ndarray:
        # NumPy sums pairwise only along the contiguous axis.
        return np.ascontiguousarray(terms if axis else terms.T).sum(axis=1).reshape((-1, 1) if axis else (1, -1))

    def product(self, left: np.ndarray, right: np.ndarray) -> np.ndarray:
        product = left @ right
        if all(np.isfinite(each).all() for each in (left, right, product)):
            return product
        # A BLAS may skip a term whose factor is zero, though zero times NaN is NaN. And it fuses each multiplication
        # with an addition, so that a term which overflows is never seen to. Here each term is a double, as in a script.
        return np.hstack([Double.sum(self, left * column, 1) for column in right.T])

    def library(self, result):
        """The result of a function that IEEE 754 does not require to be correctly rounded."""
        return result

    def factored(self, matrix: np.ndarray) -> np.ndarray:
        """The matrix that LAPACK is given."""
        return matrix.astype(float)

    def column_order(self, count: int) -> np.ndarray:
        """In which LAPACK is given the columns of a matrix whose spectrum is wanted."""
        return np.arange(count)

    def solve(self, matrix: np.ndarray, sides: np.ndarray) -> np.ndarray:
        return np.linalg.solve(self.factored(matrix), sides.astype(float))


class Extended(Double):
    """At least eleven more bits, and no overflow. Decompositions other than `solve` stay in double precision."""

    type = np.longdouble

    def product(self, left, right):
        # Equal terms all round one way, and a plain sum of many would use up the further bits.
        parts = range(0, max(len(right), 1), _LONGEST_PLAIN_SUM)
        return reduce(np.add, (left[:, at : at + _LONGEST_PLAIN_SUM] @ right[at : at + _LONGEST_PLAIN_SUM] for at in parts))

    def solve(self, matrix, sides):
        solution = super().solve(matrix, sides).astype(self.type)
        for _ in range(3):
            solution = solution + super().solve(matrix, sides - matrix @ solution)
        return solution


class Reordered(Double):
    """Another correct engine: it adds in another order, and its library functions differ in the last bit."""

    def __init__(self, seed: int):
        self._random = np.random.default_rng(seed)
        self._multiplier = np.uint64(self._random.integers(1 << 62) * 2 + 1)
        self._orders = {}

    def sum(self, terms, axis):
        return reduce(
            np.add, (Double.sum(self, terms.take(part, axis), axis) for part in self._parts(terms.shape[axis]))
        )

    def product(self, left, right):
        parts = self._parts(len(right))
        if left.size + right.size > _DEAR_TO_SHUFFLE:
            ends = np.cumsum([0, *map(len, parts)])
            parts = [slice(*span) for span in zip(ends, ends[1:])]
        return reduce(np.add, (Double.product(self, left[:, part], right[part]) for part in parts))

    def library(self, result):
        """Equal results stay equal, and whole numbers, such as exp(0), stay exact."""
        result = np.asarray(result, dtype=float)
        bits = result.view(np.uint64)
        quarter = (bits * self._multiplier) >> np.uint64(62)
        moved = (bits + (quarter == 0) - (quarter == 1)).view(float)
        return np.where(np.isfinite(result) & (result != np.floor(result)), moved, result)[()]

    def factored(self, matrix):
        """A factorization is exact for some matrix that is a rounding away."""
        signs = self._random.choice([-1, 0, 1], matrix.shape)
        if matrix.shape[0] == matrix.shape[1]:
            signs = np.triu(signs) + np.triu(signs, 1).T
        return matrix + signs * np.spacing(matrix)

    def column_order(self, count):
        return self._random.permutation(count)

    def _parts(self, length: int) -> list[np.ndarray]:
        """Shuffled, and cut in three, so that even equal terms are added otherwise."""
        if length not in self._orders:
            cuts = np.sort(self._random.integers(0, length + 1, 2))
            parts = np.split(self._random.permutation(length), cuts)
            self._orders[length] = [part for part in parts if len(part)] or parts
        return self._orders[length]
