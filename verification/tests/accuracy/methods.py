"""Numerical methods, each as DML and as the same steps in NumPy. They see X, the target y, the label c and n."""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np


@dataclass(frozen=True)
class Method:
    title: str
    dml: str
    compute: Callable[[np.ndarray, np.ndarray, np.ndarray], dict]


def conjugate_gradient(reg: float, tol: float, most: int, carried=False) -> Method:
    plain = f"q = t(X) %*% (X %*% p) + {reg} * p; a = rr / sum(p * q); beta = beta + a * p; r = r - a * q"
    least_squares = f"""q = X %*% p; a = rr / (sum(q * q) + {reg} * sum(p * p)); beta = beta + a * p
          e = e - a * q; r = t(X) %*% e - {reg} * beta"""
    dml = f"""
        beta = matrix(0, rows = ncol(X), cols = 1); e = y
        r = t(X) %*% y; p = r; rr = sum(r * r); target = rr * {tol} ^ 2; i = 0
        while (i < {most} & rr > target) {{
          {least_squares if carried else plain}
          old = rr; rr = sum(r * r); p = r + (rr / old) * p; i = i + 1
        }}
        write(beta, "beta")"""

    def compute(x, y, _):
        beta, e = np.zeros(x.shape[1]), y
        p = r = x.T @ y
        rr = r @ r
        target, i = rr * tol**2, 0
        while i < most and rr > target:
            q = x @ p if carried else x.T @ (x @ p) + reg * p
            a = rr / (q @ q + reg * (p @ p) if carried else p @ q)
            beta = beta + a * p
            if carried:
                e = e - a * q
            r = x.T @ e - reg * beta if carried else r - a * q
            old, rr, i = rr, r @ r, i + 1
            p = r + rr / old * p
        return {"beta": beta}

    return Method(f"{'CGLS' if carried else 'CG'} reg {reg} to {tol} or {most} iterations", dml, compute)


def direct(reg: float, by="solve") -> Method:
    solution = {
        "solve": "beta = solve(A, b)",
        "inv": "beta = inv(A) %*% b",
        "cholesky": "L = cholesky(A); beta = solve(t(L), solve(L, b))",
    }[by]
    dml = f"""
        A = t(X) %*% X + diag(matrix({reg}, rows = ncol(X), cols = 1)); b = t(X) %*% y
        {solution}
        write(beta, "beta")"""

    def compute(x, y, _):
        a, b = x.T @ x + reg * np.eye(x.shape[1]), x.T @ y
        if by == "cholesky":
            lower = np.linalg.cholesky(a)
            return {"beta": np.linalg.solve(lower.T, np.linalg.solve(lower, b))}
        return {"beta": np.linalg.solve(a, b) if by == "solve" else np.linalg.inv(a) @ b}

    return Method(f"{by} reg {reg}", dml, compute)


def misfit(measure: str) -> Method:
    """Of the least-squares fit: its residual sum of squares, the same by expanding the square, or R squared."""
    formula = {
        "residuals": "sum((y - X %*% beta) ^ 2)",
        "expanded": "sum(y ^ 2) - sum(beta * (t(X) %*% y))",
        "r2": "1 - sum((y - X %*% beta) ^ 2) / sum((y - mean(y)) ^ 2)",
    }[measure]

    def compute(x, y, _):
        beta = np.linalg.solve(x.T @ x, x.T @ y)
        squares = np.sum((y - x @ beta) ** 2)
        values = {"residuals": squares, "expanded": y @ y - beta @ (x.T @ y), "r2": 1 - squares / (len(y) * y.var())}
        return {"misfit": values[measure]}

    return Method(
        measure, f'beta = solve(t(X) %*% X, t(X) %*% y)\nmisfit = {formula}\nwrite(misfit, "misfit")', compute
    )


def descent(step: float, iterations: int, logistic: bool) -> Method:
    miss = "1 / (1 + exp(-(X %*% beta))) - c" if logistic else "X %*% beta - y"
    dml = f"""
        beta = matrix(0, rows = ncol(X), cols = 1)
        for (i in 1:{iterations}) {{
          beta = beta - {step} * (t(X) %*% ({miss})) / n
        }}
        write(beta, "beta")"""

    def compute(x, y, c):
        beta = np.zeros(x.shape[1])
        for _ in range(iterations):
            beta = beta - step * (x.T @ (1 / (1 + np.exp(-(x @ beta))) - c if logistic else x @ beta - y)) / len(x)
        return {"beta": beta}

    return Method(f"{'logistic' if logistic else 'linear'} descent, step {step}, {iterations} iterations", dml, compute)


def irls(iterations: int) -> Method:
    dml = f"""
        beta = matrix(0, rows = ncol(X), cols = 1)
        for (i in 1:{iterations}) {{
          p = 1 / (1 + exp(-(X %*% beta)))
          beta = beta + solve(t(X) %*% (X * (p * (1 - p))), t(X) %*% (c - p))
        }}
        write(beta, "beta")"""

    def compute(x, _, c):
        beta = np.zeros(x.shape[1])
        for _ in range(iterations):
            p = 1 / (1 + np.exp(-(x @ beta)))
            beta = beta + np.linalg.solve(x.T @ (x * (p * (1 - p))[:, None]), x.T @ (c - p))
        return {"beta": beta}

    return Method(f"IRLS, {iterations} iterations", dml, compute)


def pca(k: int, output: str) -> Method:
    dml = f"""
        Z = X - colMeans(X); d = ncol(X)
        [values, vectors] = eigen((t(Z) %*% Z) / (n - 1))
        components = vectors[, (d - {k} + 1):d]; variances = values[(d - {k} + 1):d, ]
        write({output}, "{output}")"""

    def compute(x, *_):
        values, vectors = np.linalg.eigh(np.cov(x.T))
        return {output: vectors[:, -k:] if output == "components" else values[-k:]}

    return Method(f"PCA, {k} {output}", dml, compute)


def spread(how: str) -> Method:
    formula, function = {
        "colVars": ("colVars(X)", lambda x: x.var(axis=0, ddof=1)[None]),
        "two passes": ("colSums((X - colSums(X) / n) ^ 2) / (n - 1)", lambda x: x.var(axis=0, ddof=1)[None]),
        "one pass": (
            "colMeans(X ^ 2) - colMeans(X) ^ 2",
            lambda x: ((x**2).mean(axis=0) - x.mean(axis=0) ** 2)[None],
        ),
        "covariance": ("(t(X - colMeans(X)) %*% (X - colMeans(X))) / (n - 1)", lambda x: np.cov(x.T)),
    }[how]
    return Method(
        f"spread by {how}", f'spread = {formula}\nwrite(spread, "spread")', lambda x, *_: {"spread": function(x)}
    )


def standardized(method: Method) -> Method:
    def compute(x, y, c):
        return method.compute((x - x.mean(axis=0)) / x.std(axis=0, ddof=1), y - y.mean(), c)

    dml = "X = (X - colMeans(X)) / colSds(X); y = y - mean(y)\n" + method.dml
    return Method("standardized " + method.title, dml, compute)


def with_intercept(method: Method) -> Method:
    def compute(x, y, c):
        return method.compute(np.column_stack([x, np.ones(len(x))]), y, c)

    dml = "X = cbind(X, matrix(1, rows = n, cols = 1))\n" + method.dml
    return Method(method.title + " with an intercept", dml, compute)
