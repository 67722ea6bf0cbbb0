"""Loops that rest on the accuracy check, on a link beyond the logit, and on folds. One of each is always running."""

from dataclasses import dataclass

import numpy as np

from .book import Book

FOLDED_ITERATIONS = 15
CHAOTIC_ITERATIONS = 30
POISSON_ITERATIONS, POISSON_COLUMNS, POISSON_STEP = 120, 20, 0.02


class _OnAllLoans:
    datasets = ("loans",)

    def rows(self, book: Book, site: str, edition: int) -> int:
        return len(book.part("loans", site, edition))


@dataclass(frozen=True)
class Folded(_OnAllLoans):
    """Sums over one random fold and over the rest. NumPy knows only their total, so jobs are compared with each other."""

    def submission(self) -> tuple[str, dict]:
        script = f"""
            X = read($X)
            f = fold(3, 7, X)
            w = 0.5
            totals = matrix(0, rows = {FOLDED_ITERATIONS}, cols = 1)
            parts = totals
            for (i in 1:{FOLDED_ITERATIONS}) {{
              terms = 2 + sin(X[, 1] * w + i)
              part = sum(terms * (f == 1))
              total = part + sum(terms * (f != 1))
              parts[i, 1] = part
              totals[i, 1] = total
              w = total / nrow(X) / 4
            }}
            write(totals, $totals)
            write(parts, $parts)
            write(sum(f == 1), $size)
        """
        return script, {"X": "loans", "totals": "totals", "parts": "parts", "size": "size"}

    def answer(self, parts: dict[str, list[np.ndarray]]) -> dict[str, np.ndarray]:
        x, w, totals = np.concatenate([part[:, 0] for part in parts["loans"]]), 0.5, []
        for i in range(1, FOLDED_ITERATIONS + 1):
            totals.append(np.sum(2 + np.sin(x * w + i)))
            w = totals[-1] / len(x) / 4
        return {"totals": np.array(totals)}


@dataclass(frozen=True)
class Chaotic(_OnAllLoans):
    """Each step multiplies the last place of its aggregate by about 15. So rounding decides the result."""

    def submission(self) -> tuple[str, dict]:
        script = f"""
            X = read($X)
            b = 0.3
            for (i in 1:{CHAOTIC_ITERATIONS}) {{
              b = cos(20 * mean(sin(X[, 1] / 10 + 3 * b + i)))
            }}
            write(b, $b)
        """
        return script, {"X": "loans", "b": "b"}

    def answer(self, parts: dict[str, list[np.ndarray]]) -> dict[str, np.ndarray]:
        x, b = np.concatenate([part[:, 0] for part in parts["loans"]]), 0.3
        for i in range(1, CHAOTIC_ITERATIONS + 1):
            b = np.cos(20 * np.sin(x / 10 + 3 * b + i).mean())
        return {"b": np.array([[b]])}


@dataclass(frozen=True)
class Poisson(_OnAllLoans):
    """A descent on clipped columns, from a start that is itself an aggregate. Its link has no steepest slope."""

    loops = "predict"

    def submission(self) -> tuple[str, dict]:
        script = f"""
            loans = read($X)
            X = min(max(loans[, 1:{POISSON_COLUMNS}], -1.5), 1.5)
            y = abs(loans[, {POISSON_COLUMNS + 1}])
            w = t(X) %*% y / nrow(X) / 10
            for (i in 1:{POISSON_ITERATIONS}) {{
              w = w - {POISSON_STEP} * t(X) %*% (exp(X %*% w) - y) / nrow(X)
            }}
            write(w, $w)
        """
        return script, {"X": "loans", "w": "w"}

    def answer(self, parts: dict[str, list[np.ndarray]]) -> dict[str, np.ndarray]:
        loans = np.vstack([part[:, : POISSON_COLUMNS + 1] for part in parts["loans"]])
        x, y = np.clip(loans[:, :-1], -1.5, 1.5), np.abs(loans[:, -1])
        w = y @ x / len(x) / 10
        for _ in range(POISSON_ITERATIONS):
            w = w - POISSON_STEP * (np.exp(x @ w) - y) @ x / len(x)
        return {"w": w}


ModellersLoop = Folded | Chaotic | Poisson
