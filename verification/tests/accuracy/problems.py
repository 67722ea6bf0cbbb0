"""Tables that are hard in a known way. Each has features, then a target, then a 0/1 label."""

from functools import cache

import numpy as np

from .case import Table

FEATURES = 30
SPLIT = {"lender-01": 1900, "lender-02": 1100, "lender-03": 600, "lender-04": 400}
ROWS = sum(SPLIT.values())


@cache
def conditioned(seed: int, digits: int, noise_digits=0) -> Table:
    """X'X has a condition number of 10^digits. The target is linear but for noise of 10^-noise_digits."""
    random = np.random.default_rng([seed, 1, digits, noise_digits])
    x = _with_spectrum(np.logspace(0, -digits, FEATURES), random)
    return _table(f"conditioned_{seed}_{digits}_{noise_digits}", x, x, random, 10.0**-noise_digits)


@cache
def offset(seed: int, digits: int) -> Table:
    """Every third column has a mean of 10^digits times its deviation."""
    random = np.random.default_rng([seed, 2, digits])
    x = _with_spectrum(np.logspace(0, -1.5, FEATURES), random)
    means = np.where(np.arange(FEATURES) % 3 == 0, 10.0**digits * x.std(axis=0), 0)
    return _table(f"offset_{seed}_{digits}", x + means, x, random)


@cache
def scaled(seed: int, digits: int) -> Table:
    """The columns' units run from 10^-digits to 10^digits."""
    random = np.random.default_rng([seed, 3, digits])
    x = _with_spectrum(np.logspace(0, -1.5, FEATURES), random)
    return _table(f"scaled_{seed}_{digits}", x * random.permutation(np.logspace(-digits, digits, FEATURES)), x, random)


@cache
def close_eigenvalues(seed: int, digits: int) -> Table:
    """The covariance's second and third eigenvalues differ by one part in 10^digits."""
    random = np.random.default_rng([seed, 4, digits])
    spectrum = np.logspace(0, -2, FEATURES)
    spectrum[2] = spectrum[1] * (1 - 10.0**-digits)
    x = _with_spectrum(spectrum, random)
    return _table(f"close_{seed}_{digits}", x + 0.5, x, random)


@cache
def uneven_lenders(seed: int, digits: int) -> Table:
    """Each lender has units and means of its own, up to 10^digits apart, so that their partial sums cancel."""
    random = np.random.default_rng([seed, 5, digits])
    x = _with_spectrum(np.logspace(0, -1, FEATURES), random)
    lender = np.repeat(np.arange(len(SPLIT)), list(SPLIT.values()))
    units = np.logspace(-digits, 0, len(SPLIT))[lender, None]
    means = random.normal(size=(len(SPLIT), FEATURES))[lender]
    return _table(f"uneven_{seed}_{digits}", x * units + 0.3 * means, x, random)


@cache
def singular(seed: int, how: str) -> Table:
    """The last column is a `copy` of the first, the `sum` of the first two, or `zero`."""
    random = np.random.default_rng([seed, 6, len(how)])
    x = _with_spectrum(np.logspace(0, -1, FEATURES), random)
    x[:, -1] = {"copy": x[:, 0], "sum": x[:, 0] + x[:, 1], "zero": 0}[how]
    return _table(f"singular_{seed}_{how}", x, x, random)


def _with_spectrum(eigenvalues: np.ndarray, random) -> np.ndarray:
    """Centred columns whose X'X / n has exactly these eigenvalues."""
    draws = random.normal(size=(ROWS, FEATURES))
    left, _ = np.linalg.qr(draws - draws.mean(axis=0))
    right, _ = np.linalg.qr(random.normal(size=(FEATURES, FEATURES)))
    return left * np.sqrt(ROWS * eigenvalues) @ right


def _table(name: str, features: np.ndarray, causes: np.ndarray, random, noise=1.0) -> Table:
    signal = causes @ random.normal(size=FEATURES)
    signal /= signal.std()
    label = signal + random.logistic(size=ROWS) > 0
    return Table(name, np.column_stack([features, signal + noise * random.normal(size=ROWS), label]), SPLIT)
