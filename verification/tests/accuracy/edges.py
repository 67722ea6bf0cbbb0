"""Scripts at the edges of arithmetic: gaps, infinities, ties, constants and differences that cancel."""

import numpy as np

from .case import Case, Table

SPLIT = {"lender-01": 2400, "lender-02": 1200, "lender-03": 3600}
ROWS = sum(SPLIT.values())

READ = """
T = read($T); n = nrow(T); X = T[, 1:10]; x = T[, 1]; y = T[, 11]; side = T[, 12]; m = side > 0
gappy = T[, 13]; endless = T[, 14]; far = T[, 15]; same = T[, 16]; C = T[, 17:24]; code = T[, 17]; year = T[, 24]
w = seq(1, 10) / 20; points = matrix("3 1 2 1 1 2 1 5", rows = 8, cols = 1); G = cbind(T[, 1:9], gappy)
Z = T[, 25:34]; swings = T[, 35]; U = T[, 36:38]; tenths = T[, 39:46]; P = T[, 47:49]; arm = T[, 50]
F = T[, 51:58]
"""


class Columns:
    """The names that `READ` defines. `gappy`, `endless` and `far` are ordinary inside the mask `m`."""

    def __init__(self, T: np.ndarray):
        self.n, self.X, self.C = len(T), T[:, :10], T[:, 16:24]
        self.x, self.code, self.year = T[:, [0]], T[:, [16]], T[:, [23]]
        self.y, self.side, self.gappy, self.endless, self.far, self.same = T.T[10:16, :, None]
        self.m = 1.0 * (self.side > 0)
        self.w, self.points = np.arange(1, 11)[:, None] / 20, np.array([[3, 1, 2, 1, 1, 2, 1, 5]]).T
        self.Z, self.swings = T[:, 24:34], T[:, 34]
        self.U = T[:, 35:38]
        self.P, self.arm, self.F = T[:, 46:49], T[:, [49]], T[:, 50:58]
        self.G = np.hstack([T[:, :9], self.gappy])


def _table(seed: int) -> Table:
    random = np.random.default_rng(seed)
    side = random.choice([-1, 1], ROWS) * random.uniform(0.5, 2, ROWS)
    odd = (side < 0) & (random.random(ROWS) < 0.3)
    spoilt = [np.where(odd, value, random.normal(size=ROWS)) for value in (np.nan, 1e300, 800)]
    codes, year = random.integers(0, 8, (ROWS, 7)), random.integers(2015, 2022, ROWS)
    columns = [random.normal(0.5, 1, (ROWS, 11)), side, *spoilt, np.full(ROWS, np.e), codes, year]
    centred = [block - block.mean(axis=0) for block in (random.normal(size=(rows, 10)) for rows in SPLIT.values())]
    swings = np.resize([1e13, -1e13], ROWS) + random.normal(size=ROWS)
    tenths = np.column_stack([codes, year]) / 10
    residuals = [_residuals(columns[0][:, :10], weights, random) for weights in (abs(side), side, np.ones(ROWS))]
    pairs = np.vstack([_matched_pairs(rows, random) for rows in SPLIT.values()])
    floored = np.where(random.random((ROWS, 8)) < 0.8, 0.3, random.uniform(0.4, 1, (ROWS, 8)))
    stored = [*columns, np.vstack(centred), swings, *residuals, tenths, pairs, floored]
    return Table("edges", np.column_stack(stored), SPLIT)


def _matched_pairs(rows, random):
    """Three columns and a weight. Each row has a match somewhere, with the same columns and the opposite weight."""
    half = np.column_stack([random.normal(size=(rows // 2, 3)), random.uniform(0.5, 2, rows // 2)])
    return random.permutation(np.vstack([half, half * [1, 1, 1, -1]]))


def _residuals(X, weights, random):
    """Noise from which each lender has fitted away all that its weighted columns explain."""
    blocks = np.split(X * weights[:, None], np.cumsum(list(SPLIT.values()))[:-1])
    bases = [np.linalg.qr(block)[0] for block in blocks]
    noises = [random.normal(size=len(block)) for block in blocks]
    return np.concatenate([noise - basis @ (basis.T @ noise) for basis, noise in zip(bases, noises)])


def _or_zero(values):
    return np.where(np.isnan(values), 0, values)


def _descend(X, gradient):
    b = np.zeros((X.shape[1], 1))
    for _ in range(25):
        b = b - 0.1 * gradient(b) / len(X)
    return b


def _loop(gradient: str) -> str:
    return f"b = matrix(0, 10, 1); for (i in 1:25) {{ b = b - 0.1 * ({gradient}) / n }}; B = b"


def _counts(values, levels):
    return (values == np.arange(1, levels + 1)).sum(axis=0)[:, None]


MASKS = {
    "B = t(G * m) %*% y": lambda c: (c.G * c.m).T @ c.y,
    "B = t(X * m) %*% gappy": lambda c: (c.X * c.m).T @ c.gappy,
    "B = t(G * m) %*% G": lambda c: (c.G * c.m).T @ c.G,
    "B = colSums(G * m)": lambda c: (c.G * c.m).sum(axis=0),
    "B = sum(gappy * m)": lambda c: (c.gappy * c.m).sum(),
    "B = t(X) %*% (m * log(side))": lambda c: c.X.T @ (c.m * np.log(c.side)),
    "B = t(X) %*% (m * (1 / max(side, 0)))": lambda c: c.X.T @ (c.m * (1 / np.maximum(c.side, 0))),
    "B = t(X * m) %*% log(side * m)": lambda c: (c.X * c.m).T @ np.log(c.side * c.m),
    "B = t(X * m) %*% (y / m)": lambda c: (c.X * c.m).T @ (c.y / c.m),
    "B = t(X * m) %*% endless ^ 2": lambda c: (c.X * c.m).T @ c.endless**2,
    "B = sum(m * exp(X %*% w + far))": lambda c: (c.m * np.exp(c.X @ c.w + c.far)).sum(),
    "B = sum(m * log(1 - sigmoid(X %*% w + far)))": lambda c: (
        c.m * np.log(1 - 1 / (1 + np.exp(-(c.X @ c.w + c.far))))
    ).sum(),
    "B = t(G) %*% ifelse(m, y, 0)": lambda c: c.G.T @ (c.m * c.y),
    "B = t(X) %*% ifelse(m, log(side), 0)": lambda c: c.X.T @ np.where(c.m, np.log(c.side), 0),
    "B = t(X) %*% ifelse(m, tanh(G %*% w), 0)": lambda c: c.X.T @ np.where(c.m, np.tanh(c.G @ c.w), 0),
    "B = t(X * m) %*% sqrt(side * m)": lambda c: (c.X * c.m).T @ np.sqrt(c.side * c.m),
    "B = t(replace(target = G, pattern = NaN, replacement = 0) * m) %*% y": lambda c: (_or_zero(c.G) * c.m).T @ c.y,
    "B = replace(target = t(G * m) %*% G, pattern = NaN, replacement = 0)": lambda c: _or_zero((c.G * c.m).T @ c.G),
    "B = is.nan(t(G * m) %*% y)": lambda c: 1.0 * np.isnan((c.G * c.m).T @ c.y),
    "B = colSums(removeEmpty(target = G, margin = 'rows', select = m))": lambda c: c.G[c.side[:, 0] > 0].sum(axis=0),
    "B = sum(m * log(1 + exp(X %*% w)))": lambda c: (c.m * np.log(1 + np.exp(c.X @ c.w))).sum(),
    _loop("t(G * m) %*% (G %*% b - y)"): lambda c: _descend(c.G, lambda b: (c.G * c.m).T @ (c.G @ b - c.y)),
    _loop("t(X) %*% (m * (exp(X %*% b) - abs(y)))"): lambda c: _descend(
        c.X, lambda b: c.X.T @ (c.m * (np.exp(c.X @ b) - abs(c.y)))
    ),
}

ZERO_WEIGHTS = {
    "B = t(G) %*% (G * (abs(side) * m))": lambda c: c.G.T @ (c.G * (abs(c.side) * c.m)),
    "B = t(G) %*% (G * max(side, 0))": lambda c: c.G.T @ (c.G * np.maximum(c.side, 0)),
    "B = t(G) %*% max(side, 0)": lambda c: c.G.T @ np.maximum(c.side, 0),
    "w[10, 1] = 0; B = 0; for (i in 1:30) { B = B + t(X) %*% (G %*% (i * w)) }": lambda c: c.X.T @ (0 * c.gappy),
    "w[10, 1] = 0; B = 0; for (i in 1:30) { B = B + sum((G %*% (i * w)) ^ 2) }": lambda c: (0 * c.gappy).sum(),
    "B = t(X) %*% (X + 0 * gappy)": lambda c: c.X.T @ (c.X + 0 * c.gappy),
    "B = t(X) %*% (X + gappy - gappy)": lambda c: c.X.T @ (c.X + c.gappy - c.gappy),
    "B = t(X * side) %*% X": lambda c: (c.X * c.side).T @ c.X,
    "B = t(X / side) %*% X": lambda c: (c.X / c.side).T @ c.X,
    "B = t(X * (side > 5)) %*% X + 1": lambda c: np.ones((10, 10)),
    "B = t(G * (side > 5)) %*% X + 1": lambda c: (c.G * 0).T @ c.X + 1,
    "B = colMeans(removeEmpty(target = X, margin = 'rows', select = side > 5))": lambda c: np.nan,
}

TIES = {
    "B = sum(code / 10 > 0.3)": lambda c: (c.code / 10 > 0.3).sum(),
    "B = colSums(C / 10 <= 0.6)": lambda c: (c.C / 10 <= 0.6).sum(axis=0),
    "B = sum(floor(code * 49 / 49))": lambda c: np.floor(c.code * 49 / 49).sum(),
    "B = sum(ceil((year - 2015) / 10 * 10))": lambda c: np.ceil((c.year - 2015) / 10 * 10).sum(),
    "B = sum(floor((year + 43) / 49))": lambda c: np.floor((c.year + 43) / 49).sum(),
    "B = sum(code * 0.1 + 0.2 >= 0.9)": lambda c: (c.code * 0.1 + 0.2 >= 0.9).sum(),
    "B = sum(sign(code / 10 - 0.3))": lambda c: np.sign(c.code / 10 - 0.3).sum(),
    "B = sum(sqrt(abs(code / 10 - 0.7)))": lambda c: np.sqrt(abs(c.code / 10 - 0.7)).sum(),
    "B = sum(code / 10 == max(code) / 10)": lambda c: (c.code == 7).sum(),
    "B = colSums(removeEmpty(target = X, margin = 'rows', select = code / 10 > 0.3))": lambda c: c.X[
        c.code[:, 0] / 10 > 0.3
    ].sum(axis=0),
    "B = table(floor((code + 1) / 0.7 / 3) + 1, 1)": lambda c: _counts(np.floor((c.code + 1) / 0.7 / 3) + 1, 4),
    "s = C %*% points; B = colSums(s > t(seq(10120, 10135)))": lambda c: (
        c.C @ c.points > np.arange(10120, 10136)
    ).sum(axis=0),
    "s = (C - 2) %*% points; B = colSums(s >= t(seq(10090, 10105)))": lambda c: (
        (c.C - 2) @ c.points >= np.arange(10090, 10106)
    ).sum(axis=0),
    "s = (C * 10 / 10) %*% points; B = sum(s %% 2)": lambda c: (c.C @ c.points % 2).sum(),
    "B = sum(C %*% (points / 10) > 1012.3)": lambda c: np.nan,
    "B = sum((C / 10) %*% points > 1012.3)": lambda c: np.nan,
    "B = sum(floor(C %*% (points / 10)))": lambda c: np.nan,
    "B = sum(sign(C[, 1:3] %*% matrix('0.1 0.2 -0.3', rows = 3, cols = 1)))": lambda c: np.nan,
    "m = C %*% (points / 10) >= 1012.3; " + _loop("t(X * m) %*% (tanh(X %*% b) - y)"): lambda c: np.nan,
    "B = sum(C %*% (points / sqrt(7)) > 10123 / sqrt(7))": lambda c: np.nan,
    "b = solve(t(C) %*% C, t(C) %*% y)[1:2, ]; B = sum(C[, 1:2] %*% b >= sum(3 * b))": lambda c: np.nan,
    "B = sum(cbind(C[, 1:7], C[, 1:7] > 3) %*% sqrt(seq(2, 15)) > 70)": lambda c: (
        np.hstack([c.C[:, :7], c.C[:, :7] > 3]) @ np.sqrt(np.arange(2, 16)) > 70
    ).sum(),
    "B = sum(C %*% (points / 10) > 1012.35)": lambda c: (c.C @ c.points > 10123).sum(),
    "B = sum(C %*% (points / 8) > 1265.5)": lambda c: (c.C @ c.points > 10124).sum(),
    "B = sum(X %*% w > 1.3)": lambda c: (c.X @ c.w > 1.3).sum(),
    "s = X %*% w; B = sum(s > mean(s))": lambda c: (c.X @ c.w > (c.X @ c.w).mean()).sum(),
    "B = sum(same > mean(same)) + 2 * sum(same < mean(same)) + 1": lambda c: np.nan,
    "B = var(same)": lambda c: np.nan,
}

OFFSETS = {
    **{f"B = var(x + 1e{e})": lambda c, e=e: np.var(c.x + 10.0**e, ddof=1) for e in (6, 9, 10, 11)},
    **{f"B = sum(x + 1e{e} - 1e{e})": lambda c, e=e: (c.x + 10.0**e - 10.0**e).sum() for e in (6, 12, 17)},
    **{
        # Taking the offset off again is exact, while NumPy's plain mean of the shifted cells is not.
        f"X = X + 1e{e}; X = X - colMeans(X); B = t(X) %*% X": lambda c, e=e: (
            np.cov((c.X + 10.0**e - 10.0**e).T) * (c.n - 1)
        )
        for e in (6, 9, 10)
    },
    "X = X + 1e12 - 1e12; B = t(X) %*% X": lambda c: (c.X + 1e12 - 1e12).T @ (c.X + 1e12 - 1e12),
    "B = t(X) %*% (X + 1e12 * y - 1e12 * y)": lambda c: c.X.T @ (c.X + 1e12 * c.y - 1e12 * c.y),
    "B = t(X) %*% (X %*% w + 1e12 - 1e12)": lambda c: c.X.T @ (c.X @ c.w + 1e12 - 1e12),
}

# The reference is what exact arithmetic gives, and no engine that rounds can return it.
VANISHING = {
    **{
        f"v = T[, {j}] + 3e{e}; B = mean(v ^ 2) - mean(v) ^ 2": lambda c, j=j: np.var(c.X[:, j - 1])
        for j in range(1, 11)
        for e in (8, 9, 10)
    },
    **{f"v = T[, {j}]; B = sum(v + 1e-17 * abs(y)) - sum(v)": lambda c: 1e-17 * abs(c.y).sum() for j in range(1, 6)},
}

# Each lender's columns `Z` are centred already, and its `swings` are large and nearly cancel. `U` holds its residuals,
# and `P` its matched pairs, whose squares cancel too under the weights `arm`.
WITHIN_SITES = {
    "B = colMeans(Z)": lambda c: c.Z.mean(axis=0),
    "B = sum(Z[, 1])": lambda c: c.Z[:, 0].sum(),
    "B = t(Z) %*% same": lambda c: c.Z.T @ c.same,
    "A = t(Z) %*% Z; B = colSums(Z) / sum(A)": lambda c: c.Z.sum(axis=0) / (c.Z.T @ c.Z).sum(),
    "B = sum(swings)": lambda c: c.swings.sum(),
    "B = t(X * abs(side)) %*% U[, 1]": lambda c: (c.X * abs(c.side)).T @ c.U[:, [0]],
    "B = t(X * side) %*% U[, 2]": lambda c: (c.X * c.side).T @ c.U[:, [1]],
    "B = t(max(X, -99)) %*% U[, 3]": lambda c: c.X.T @ c.U[:, [2]],
    **{
        f"V = cbind(X, U); A = t({left}) %*% V; B = A[1:10, {11 + j}]": lambda c, f=f, j=j: f(c).T @ c.U[:, [j]]
        for j, (left, f) in enumerate(
            [("V * abs(side)", lambda c: c.X * abs(c.side)), ("V * side", lambda c: c.X * c.side), ("max(V, -99)", lambda c: c.X)]
        )
    },
    "B = t(P * arm) %*% P": lambda c: (c.P * c.arm).T @ c.P,
    "B = t(P * arm) %*% P + 1e-9": lambda c: (c.P * c.arm).T @ c.P + 1e-9,
    "A = t(P * arm) %*% P; B = A[1, 2] + 1e-8": lambda c: (c.P * c.arm)[:, 0] @ c.P[:, 1] + 1e-8,
    "B = colSds(Z)": lambda c: c.Z.std(axis=0, ddof=1),
    "Z = Z - colMeans(Z); B = t(Z) %*% Z": lambda c: c.Z.T @ c.Z,
}

EXACT_ZEROS = {
    "s = sum(x); B = s - s": lambda c: 0,
    "B = sum(x) - sum(x)": lambda c: 0,
    "A = t(X) %*% X; B = A - t(A)": lambda c: np.zeros((10, 10)),
    "s = colMeans(X); B = sqrt(s - min(s))": lambda c: np.sqrt(c.X.mean(axis=0) - c.X.mean(axis=0).min()),
    "s = colMeans(X); B = s == max(s)": lambda c: 1.0 * (c.X.mean(axis=0) == c.X.mean(axis=0).max()),
    "s = colMeans(X); B = sign(outer(t(s), s, '-'))": lambda c: np.sign(np.subtract.outer(*[c.X.mean(axis=0)] * 2)),
    "B = sum(m) + sum(1 - m) - n": lambda c: 0,
    "B = colSums(X - X)": lambda c: np.zeros(10),
    "A = t(X) %*% X; B = A - diag(diag(A))": lambda c: (c.X.T @ c.X) * (1 - np.eye(10)),
}

# The coordinator cannot tell stored tenths from whole numbers. Only the ties of tenths depend on the order of the terms.
ROW_SUMS = {
    "B = sum(tenths %*% points > 1012.3)": lambda c: np.nan,
    "B = sum(rowSums(tenths) > 204.3)": lambda c: np.nan,
    "B = sum(rowMeans(tenths[, 1:5]) >= 0.3)": lambda c: np.nan,
    "B = sum(floor(rowSums(C / 10)))": lambda c: np.nan,
    "B = sum(rowSums(cbind(year, tenths[, 1:3])) > 2018.9)": lambda c: np.nan,
    "B = sum(tenths %*% (points / 4) > 253.075)": lambda c: np.nan,
    "B = colSums(removeEmpty(target = X, margin = 'rows', select = rowSums(tenths) > 204.3))": lambda c: np.nan,
    "m = tenths %*% points >= 1012.3; " + _loop("t(X * m) %*% (tanh(X %*% b) - y)"): lambda c: np.nan,
    "B = sum(tenths %*% points > 1012.35)": lambda c: (c.C @ c.points > 10123).sum(),
    "B = sum(rowSums(tenths) > 204.35)": lambda c: (c.C.sum(axis=1) > 2043).sum(),
    "B = sum(rowSums(C) > 2043)": lambda c: (c.C.sum(axis=1) > 2043).sum(),
    "B = sum(rowMeans(C[, 1:5] / 8) >= 0.5)": lambda c: (c.C[:, :5].sum(axis=1) >= 20).sum(),
    "B = sum(rowSums(tenths[, 1:2]) > 0.6)": lambda c: (c.C[:, 0] / 10 + c.C[:, 1] / 10 > 0.6).sum(),
    "B = sum(tenths[, 1:3] %*% matrix('1 -1 0', rows = 3, cols = 1) == 0)": lambda c: (c.C[:, 0] == c.C[:, 1]).sum(),
    "B = sum(rowSums(tenths[, 2:5] * (code == t(seq(1, 4)))) >= 0.3)": lambda c: (
        (c.C[:, 1:5] * (c.code == np.arange(1, 5))).sum(axis=1) >= 3
    ).sum(),
    "B = sum(rowSums(tenths[, 1:4] * (C[, 1:4] > 4)) > 0)": lambda c: (c.C[:, :4] > 4).any(axis=1).sum(),
    "B = sum(rowSums(X) > 5)": lambda c: (c.X.sum(axis=1) > 5).sum(),
    "B = sum(rowSums(G) > 5)": lambda c: (c.G.sum(axis=1) > 5).sum(),
    "B = sum(rowSums(cbind(X, endless ^ 2)) > 5)": lambda c: (c.X.sum(axis=1, keepdims=True) + c.endless**2 > 5).sum(),
    "B = colSums(X / sqrt(rowSums(X ^ 2)))": lambda c: (c.X / np.linalg.norm(c.X, axis=1, keepdims=True)).sum(axis=0),
    "s = X %*% seq(1, 10); B = sum(s > mean(s))": lambda c: (c.X @ c.w > (c.X @ c.w).mean()).sum(),
    "s = rowSums(min(tenths[, 1:3], 0.3)); B = sum(s < max(s))": lambda c: (c.C[:, :3].min(axis=1) < 3).sum(),
    "B = sum((tenths[, 1:4] - 0.5) %*% points[1:4, ] > -1.1)": lambda c: np.nan,
    "B = sum(rowSums(tenths[, 1:4] + 5e9) > 2e10 + 1.4)": lambda c: np.nan,
    "B = sum(rowSums(C[, 1:4] + 5e9) > 2e10 + 14)": lambda c: (c.C[:, :4].sum(axis=1) > 14).sum(),
    "m = rowSums(C) >= 2043; " + _loop("t(X * m) %*% (tanh(X %*% b) - y)"): lambda c: _descend(
        c.X, lambda b: (c.X * (c.C.sum(axis=1, keepdims=True) >= 2043)).T @ (np.tanh(c.X @ b) - c.y)
    ),
}

# In rows where every `F` is 0.3 these sums are exactly zero as written, but not once a site has folded the shift into the weights.
FOLDED = {
    f"B = sum((F - 0.3) %*% {weights} {test} 0)": lambda c, f=f: f((c.F > 0.3).any(axis=1)).sum()
    for weights in ("points", "sqrt(points + 1)")
    for test, f in ((">", lambda above: above), (">=", np.ones_like))
}

FAMILIES = {
    "masks": MASKS,
    "zero weights": ZERO_WEIGHTS,
    "ties": TIES,
    "offsets": OFFSETS,
    "vanishing": VANISHING,
    "within sites": WITHIN_SITES,
    "exact zeros": EXACT_ZEROS,
    "row sums": ROW_SUMS,
    "folded": FOLDED,
}


def edges(seed: int) -> list[Case]:
    """A reference that is not finite stands for a script that has no one answer, and must be refused."""
    tables = {"T": _table(seed)}
    return [
        Case(family, script, f'{READ}{script}\nwrite(B, "B")', tables, lambda T, f=compute: {"B": np.atleast_2d(f(Columns(T)))})
        for family, scripts in FAMILIES.items()
        for script, compute in scripts.items()
    ]
