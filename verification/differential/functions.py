"""DML's operators and built-in functions on pooled data, as SystemDS and `docs/language.md` define them."""

import math

import numpy as np

from .aging import code_of
from .arithmetic import Double


class Undefined(Exception):
    """The script has no answer: it stops, or its shapes do not fit, or it uses what this interpreter lacks."""


def _remainder(x, y):
    """As docs/language.md defines it."""
    times = np.floor(x / y)
    rounded = np.clip(x - times * y, np.minimum(0, y), np.maximum(0, y))
    return np.where(np.maximum(np.abs(x), np.abs(times)) < 2.0**52, rounded, np.mod(x, y) + 0.0)[()]


_EXACT = {"abs": np.abs, "sign": np.sign, "sqrt": np.sqrt, "floor": np.floor, "ceil": np.ceil, "ceiling": np.ceil}
_EXACT |= {"is.na": np.isnan, "is.nan": np.isnan, "isNA": np.isnan, "isNaN": np.isnan}
_EXACT |= {"is.infinite": np.isinf, "isInf": np.isinf, "as.integer": np.trunc}
_EXACT |= {"round": lambda x: np.floor(x) + (x - np.floor(x) >= 0.5)}
_LIBRARY = {name: getattr(np, name) for name in ("exp", "sin", "cos", "tan", "sinh", "cosh", "tanh")}
_LIBRARY |= {"asin": np.arcsin, "acos": np.arccos, "atan": np.arctan}
_OPERATORS = {"+": np.add, "-": np.subtract, "*": np.multiply, "/": np.divide, "==": np.equal, "!=": np.not_equal}
_OPERATORS |= {"<": np.less, "<=": np.less_equal, ">": np.greater, ">=": np.greater_equal}
_OPERATORS |= {"&": np.logical_and, "&&": np.logical_and, "|": np.logical_or, "||": np.logical_or}
_OPERATORS |= {"%/%": lambda x, y: np.floor(x / y), "%%": _remainder}
_ALIASES = {"avg": "mean", "pmin": "min", "pmax": "max", "append": "cbind", "ctable": "table", "inverse": "inv"}
_ALIASES |= {"centralMoment": "moment", "lm": "lmDS", "as.double": "as_scalar"}
_MOST_CELLS = 4_000_000


def scalar(value):
    if np.size(value) != 1:
        raise Undefined("a scalar is needed")
    return np.ravel(value)[0]


def whole(value) -> int:
    return int(scalar(value))


def _fit(*operands) -> None:
    """One operand must have the shape of the result: a row and a column do not make a table."""
    shapes = [np.shape(operand) for operand in operands]
    if np.broadcast_shapes(*shapes) not in shapes:
        raise Undefined("the shapes do not fit")


class Functions:
    """A scalar is a NumPy scalar, and a matrix has two dimensions. Parameters are named as in DML."""

    def __init__(self, arithmetic: Double):
        self._arithmetic, self._type = arithmetic, arithmetic.type

    def call(self, name: str, *args, **named):
        if name in _EXACT:
            return self._cast(_EXACT[name](*args))
        if name in _LIBRARY:
            return self._arithmetic.library(_LIBRARY[name](*args))
        if name[:3] in ("row", "col") and hasattr(self, fold := f"_{name[3:].lower()}"):
            return getattr(self, fold)(*args, axis=int(name[:3] == "row"))
        return getattr(self, _ALIASES.get(name, name.replace(".", "_")))(*args, **named)

    def operator(self, symbol: str, left, right):
        if symbol == "%*%":
            if left.shape[1] != right.shape[0] or len(left) * right.shape[1] > _MOST_CELLS:
                raise Undefined("the shapes do not fit, or pair every row with every other")
            return self._arithmetic.product(left, right)
        right = code_of(right) if isinstance(right, str) else right
        _fit(left, right)
        return self._power(left, right) if symbol == "^" else self._cast(_OPERATORS[symbol](left, right))

    def _cast(self, value):
        return np.asarray(value, dtype=self._type)[()]

    def _power(self, base, exponent):
        if np.size(exponent) == 1 and scalar(exponent) in (1, 2):
            return (base * base if scalar(exponent) == 2 else base) + np.zeros_like(exponent) * -1
        # As in Java, where C says 1.
        undefined = (np.abs(base) == 1) & ~np.isfinite(exponent)
        # NumPy takes a square root for a power of 0.5, and so gives NaN for minus infinity.
        powers = np.power(np.where((base == -np.inf) & (exponent == 0.5), np.inf, base), exponent)
        return self._arithmetic.library(self._cast(np.where(undefined, np.nan, powers)))

    # Cells

    def log(self, x, base=None):
        return self._arithmetic.library(np.log(x)) / (1 if base is None else self.log(base))

    def sigmoid(self, x):
        return 1 / (1 + self.call("exp", -x))

    def xor(self, x, y):
        return self._cast(np.logical_xor(x, y))

    def ifelse(self, test, yes, no):
        _fit(test, yes, no)
        return self._cast(np.where(test != 0, yes, no))

    def replace(self, target, pattern, replacement):
        return np.where(np.isnan(target) if np.isnan(pattern) else target == pattern, replacement, target)

    def is_element(self, x, levels):
        return self._cast(np.isin(x, [code_of(level) for level in levels]))

    def fold(self, count, seed, x):
        """Other folds than the sites', which are secret."""
        return self._cast(np.random.default_rng(whole(seed)).integers(1, whole(count) + 1, (len(x), 1)))

    def ppred(self, x, y, symbol):
        return self.operator(symbol, x, y)

    def outer(self, column, row, symbol):
        return self.operator(symbol, np.repeat(column, row.shape[1], axis=1), row)

    def pnorm(self, target):
        return self._arithmetic.library(self._cast(np.vectorize(math.erfc)(-target / math.sqrt(2)) / 2))

    # Folds, which `call` also finds under the names rowSums, colSums and so on

    def _sums(self, x, axis):
        return self._arithmetic.sum(x, axis)

    def _means(self, x, axis):
        return self._sums(x, axis) / x.shape[axis]

    def _vars(self, x, axis):
        return self._sums((x - self._means(x, axis)) ** 2, axis) / max(x.shape[axis] - 1, min(x.shape[axis], 1))

    def _sds(self, x, axis):
        return np.sqrt(self._vars(x, axis))

    def _prods(self, x, axis):
        return self._arithmetic.library(x.prod(axis, keepdims=True))

    def _mins(self, x, axis):
        return -self._maxs(-x, axis)

    def _maxs(self, x, axis):
        """IEEE 754 and Java put -0 below 0. NumPy gives either."""
        most, has_zero = x.max(axis, keepdims=True), ((x == 0) & ~np.signbit(x)).any(axis, keepdims=True)
        return np.where((most == 0) & has_zero, 0, most)

    def _indexmax(self, x, axis):
        """The last of equals."""
        if np.isnan(x).any():
            raise Undefined("the place of the greatest among NaNs")
        return self._cast(x.shape[1] - x[:, ::-1].argmax(axis, keepdims=True))

    def _indexmin(self, x, axis):
        return self._indexmax(-x, axis)

    def sum(self, x):
        return self._sums(np.reshape(x, (1, -1)), 1)[0, 0]

    def mean(self, x):
        return self.sum(x) / np.size(x)

    def var(self, x):
        return self._vars(x.reshape(1, -1), 1)[0, 0]

    def sd(self, x):
        return np.sqrt(self.var(x))

    def prod(self, x):
        return self._prods(x.reshape(1, -1), 1)[0, 0]

    def min(self, *operands):
        return -self.max(*(-operand for operand in operands))

    def max(self, *operands):
        _fit(*operands)
        cells = np.stack(np.broadcast_arrays(*operands)) if operands[1:] else np.ravel(operands[0])
        return self._maxs(cells, 0)[0]

    def contains(self, target, pattern):
        return self._cast((np.isnan(target) if np.isnan(pattern) else target == pattern).any())

    def cov(self, x, y, w=None):
        w = np.ones_like(x) if w is None else w
        if not x.shape == y.shape == w.shape == (len(x), 1):
            raise Undefined("cov takes columns")
        total = self.sum(w)
        divisor = np.nan if 0 <= total < 1 else total - 1
        return self.sum(w * (x - self.sum(w * x) / total) * (y - self.sum(w * y) / total)) / divisor

    def cor(self, x):
        centred = x - self._means(x, 0)
        products = self._arithmetic.product(centred.T, centred)
        norms = np.sqrt(self.diag(products))
        return products / norms / norms.T

    def moment(self, x, order):
        return self.mean(self._power(x - self.mean(x), order))

    def mse(self, x, y):
        return self.as_matrix(self.mean(self.operator("-", x, y) ** 2))

    def rmse(self, x, y):
        return np.sqrt(self.mse(x, y))

    def mae(self, x, y):
        return self.as_matrix(self.mean(np.abs(self.operator("-", x, y))))

    # Groups

    def aggregate(self, target, groups, fn, ngroups=None, weights=None):
        codes = self._codes(groups)
        weights = np.ones_like(groups) if weights is None else weights

        def of(x, w):
            if len(x) == 0 or fn in ("mean", "variance") and self.sum(w) == 0:
                return np.zeros((1, 1 if fn == "count" else x.shape[1]), self._type)
            mean = lambda: self._sums(w * x, 0) / self.sum(w)
            return {
                "count": lambda: self._sums(w, 0),
                "sum": lambda: self._sums(w * x, 0),
                "mean": mean,
                "variance": lambda: self._sums(w * (x - mean()) ** 2, 0) / max(self.sum(w) - 1, 1),
                "min": lambda: self._mins(x, 0),
                "max": lambda: self._maxs(x, 0),
            }[fn]()

        count = whole(codes.max() if ngroups is None else ngroups)
        return np.vstack([of(target[codes == code], weights[codes == code]) for code in range(1, count + 1)])

    def table(self, first, second, *more):
        weights = more[0] if len(more) % 2 else self._type(1)
        down, across = self._codes(first), self._codes(second)
        height, width = map(whole, more[-2:] if len(more) >= 2 else (down.max(), across.max()))
        weights = np.broadcast_to(weights, first.shape)
        cells = np.zeros((height, width), self._type)
        inside = (down <= height) & (across <= width)
        if len(np.unique(down)) == len(down):
            cells[down[inside] - 1, across[inside] - 1] = weights[inside, 0]
        else:
            for row, col in set(zip(down[inside].tolist(), across[inside].tolist())):
                cells[row - 1, col - 1] = self.sum(weights[(down == row) & (across == col)])
        return cells

    def toOneHot(self, x, classes):
        if (x > classes).any():
            raise Undefined("a code above the number of classes")
        return self._cast(self._codes(x)[:, None] == np.arange(1, whole(classes) + 1))

    def _codes(self, column) -> np.ndarray:
        if column.shape[1] != 1 or not ((column >= 1) & (column < 1e6)).all():
            raise Undefined("codes are a column that counts from 1")
        return np.floor(column[:, 0]).astype(int)

    # Shapes

    def nrow(self, x):
        return self._type(x.shape[0])

    def ncol(self, x):
        return self._type(x.shape[1])

    def length(self, x):
        return self._type(x.size)

    def t(self, x):
        return x.transpose(1, 0)

    def cbind(self, *parts):
        return np.concatenate(parts, axis=1)

    def rbind(self, *parts):
        return np.concatenate(parts, axis=0)

    def as_matrix(self, x):
        return np.atleast_2d(x)

    def as_scalar(self, x):
        return scalar(x)

    def matrix(self, data, rows, cols):
        shape = whole(rows), whole(cols)
        if isinstance(data, str):
            data = self._cast([float(word) for word in data.split()])
        return np.full(shape, data) if np.ndim(data) == 0 else data.reshape(shape)

    def seq(self, first, last, step=1):
        return self._cast(first + step * np.arange(math.floor((last - first) / step) + 1))[:, None]

    def diag(self, x):
        if x.shape[1] != 1 and x.shape[0] != x.shape[1] or len(x) > 500:
            raise Undefined("diag takes a short column or a square")
        return np.diag(x[:, 0]) if x.shape[1] == 1 else np.diag(x)[:, None]

    def removeEmpty(self, target, margin, select):
        if margin != "rows" or select.shape != (len(target), 1):
            raise Undefined("only rows are selected, by a column")
        return target[select[:, 0] != 0]

    def rev(self, x):
        return x[::-1]

    def cumsum(self, x):
        return np.vstack([self._sums(x[: row + 1], 0) for row in range(len(x))])

    def cummax(self, x):
        return np.maximum.accumulate(x)

    def order(self, target, by):
        return target[np.argsort(target[:, whole(by) - 1], kind="stable")]

    # Algebra

    def solve(self, matrix, sides):
        return self._arithmetic.solve(self._finite(matrix), self._finite(sides))

    def inv(self, matrix):
        return self.solve(matrix, np.eye(len(matrix), dtype=self._type))

    def trace(self, matrix):
        return self.sum(np.diag(matrix))

    def det(self, matrix):
        return self._type(np.linalg.det(self._arithmetic.factored(self._finite(matrix))))

    def cholesky(self, matrix):
        return self._cast(np.linalg.cholesky(self._arithmetic.factored(self._finite(matrix))))

    def eigen(self, matrix):
        if not np.allclose(matrix, matrix.T, rtol=1e-12, atol=0):
            raise Undefined("eigen takes a symmetric matrix")
        order = self._arithmetic.column_order(len(matrix))
        values, vectors = np.linalg.eigh(self._arithmetic.factored(self._finite(matrix[order][:, order])))
        vectors = vectors[np.argsort(order)]
        return self._cast(values[:, None]), self._cast(vectors * self._signs(vectors))

    def svd(self, x):
        order = self._arithmetic.column_order(x.shape[1])
        left, values, right = np.linalg.svd(self._arithmetic.factored(self._finite(x[:, order])), full_matrices=False)
        right = right[:, np.argsort(order)]
        signs = self._signs(right.T)
        return self._cast(left * signs), self._cast(np.diag(values)), self._cast(right.T * signs)

    def _signs(self, vectors):
        first_large = (np.abs(vectors) >= 0.873 * np.abs(vectors).max(axis=0)).argmax(axis=0)
        return np.sign(vectors[first_large, np.arange(vectors.shape[1])])

    def _finite(self, matrix):
        if not np.isfinite(matrix.astype(float)).all():
            raise Undefined("a matrix that is not finite cannot be factored")
        return matrix

    # Models

    def softmax(self, x):
        weights = self.call("exp", x - self._maxs(x, 1))
        return weights / self._sums(weights, 1)

    def scale(self, x, center=True, scale=True):
        centres = spreads = np.zeros((0, 0), self._type)
        if center:
            centres = self.replace(self._means(x, 0), np.nan, 0)
            x = x - centres
        if scale:
            spreads = np.sqrt(self._sums(x * x, 0) / (len(x) - 1))
            spreads = np.where(spreads > 0, spreads, 1)
            x = x / spreads
        return x, centres, spreads

    def lmDS(self, X, y, icpt=0, reg=1e-7, verbose=False):
        penalty = np.full(X.shape[1], reg, self._type)
        if icpt == 2:
            X, centres, spreads = self.scale(X)
        if icpt > 0:
            X, penalty = self.cbind(X, np.ones_like(y)), np.append(penalty, 0)
        beta = self.solve(self._arithmetic.product(X.T, X) + np.diag(penalty), self._arithmetic.product(X.T, y))
        if icpt == 2:
            slopes = beta[:-1] / spreads.T
            return self.rbind(slopes, beta[-1:] - self._arithmetic.product(centres, slopes))
        return beta
