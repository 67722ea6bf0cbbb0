"""Every method on the problems that trouble it."""

from itertools import count, islice, product
from random import Random

import numpy as np

from . import methods, problems
from .case import Case, Table
from .methods import Method, conjugate_gradient, descent, direct, standardized, with_intercept
from .problems import FEATURES

CONVERGED = (1e-13, 2000)
STOPPING_RULES = [CONVERGED, (1e-10, 2000), (1e-6, 2000), (1e-3, 2000), (0, 5), (0, 15), (0, FEATURES), (1e-15, 100)]

_READ = f"""D = read($D)
X = D[, 1:{FEATURES}]; y = D[, {FEATURES + 1}]; c = D[, {FEATURES + 2}]; n = nrow(X)
"""


def sweep(size: int, seed: int) -> list[Case]:
    """A seeded sample. Past one whole sweep, it goes on with the same jobs on new data."""

    def shuffled(data_seed):
        cases = [_case(family.__name__.strip("_"), *pair) for family in _FAMILIES for pair in family(data_seed)]
        return Random(data_seed).sample(cases, len(cases))

    return list(islice((case for data_seed in count(seed) for case in shuffled(data_seed)), size))


def _case(family: str, table: Table, method: Method) -> Case:
    def compute(values):
        return method.compute(np.ascontiguousarray(values[:, :FEATURES]), *values[:, FEATURES:].T.copy())

    return Case(family, f"{table.name}, {method.title}", _READ + method.dml + "\n", {"D": table}, compute)


def _conditioning(seed):
    solvers = [conjugate_gradient(reg, *rule) for reg in (0, 1.0) for rule in STOPPING_RULES]
    solvers += [conjugate_gradient(0, *rule, carried=True) for rule in ((1e-13, 200), (1e-6, 200), (0, 10))]
    solvers += [direct(0), direct(1.0), direct(0, "inv"), direct(0, "cholesky"), methods.irls(6)]
    return product([problems.conditioned(seed, digits) for digits in range(1, 13)], solvers)


def _step_sizes(seed):
    """Steps are multiples of the largest that is stable at the start. A logistic loss flattens, so it bears more."""
    for table in (problems.conditioned(seed, 1), problems.conditioned(seed, 6), problems.uneven_lenders(seed, 2)):
        limit = 2 / (np.linalg.norm(table.values[:, :FEATURES], 2) ** 2 / problems.ROWS)
        for multiple, iterations in product((0.1, 0.9, 0.999, 1.01, 1.5, 20), (40, 300)):
            yield table, descent(float(f"{multiple * limit:.6g}"), iterations, logistic=False)
        for multiple, iterations in product((0.1, 0.9, 1.1, 1.5, 2, 3, 5, 10), (25, 150)):
            yield table, descent(float(f"{4 * multiple * limit:.6g}"), iterations, logistic=True)


def _offsets(seed):
    fits = [conjugate_gradient(1.0, *CONVERGED), direct(1.0), descent(1.0, 30, logistic=True)]
    each = [methods.spread(how) for how in ("colVars", "two passes", "one pass", "covariance")]
    each += [*map(standardized, fits), with_intercept(direct(0)), methods.pca(3, "components")]
    return product([problems.offset(seed, digits) for digits in (0, 1, 2, 4, 6, 8)], each)


def _column_scales(seed):
    fits = [conjugate_gradient(0, *CONVERGED), direct(0), direct(0, "cholesky"), methods.irls(6)]
    each = [*fits, *map(standardized, fits), methods.pca(2, "components"), methods.spread("covariance")]
    return product([problems.scaled(seed, digits) for digits in (1, 2, 4, 8)], each)


def _close_fits(seed):
    each = [*map(methods.misfit, ("residuals", "expanded", "r2")), conjugate_gradient(0, 1e-13, 200, carried=True)]
    return product([problems.conditioned(seed, 2, noise) for noise in (1, 2, 3, 4, 5, 6, 8, 10, 13)], each)


def _close_eigenvalues(seed):
    each = [methods.pca(1, "components"), methods.pca(2, "components"), methods.pca(4, "variances")]
    return product([problems.close_eigenvalues(seed, digits) for digits in (1, 2, 3, 4, 5, 6, 7, 8, 10, 13, 20)], each)


def _singular_systems(seed):
    each = [direct(0, by) for by in ("solve", "inv", "cholesky")] + [direct(reg) for reg in (1e-8, 1e-3, 100.0)]
    each += [conjugate_gradient(0, *CONVERGED), standardized(direct(1.0))]
    return product([problems.singular(seed, how) for how in ("copy", "sum", "zero")], each)


def _uneven_lenders(seed):
    each = [conjugate_gradient(1.0, *rule) for rule in STOPPING_RULES[::2]]
    each += [with_intercept(direct(0)), methods.irls(6), methods.pca(3, "components"), methods.spread("colVars")]
    return product([problems.uneven_lenders(seed, digits) for digits in (0, 2, 6)], each)


_FAMILIES = (
    _conditioning,
    _step_sizes,
    _offsets,
    _column_scales,
    _close_fits,
    _close_eigenvalues,
    _singular_systems,
    _uneven_lenders,
)
