"""Standard errors from an information matrix of which the sites withheld some blocks."""

from collections.abc import Sequence

import numpy as np

from ._labels import Matrix

SWEEPS = 100
SINGULAR = 1e-11
ROUNDING = 1e-13


def shows_dependence(information: Matrix, withheld: Matrix) -> bool:
    """Whether some columns, among which no cell is withheld, depend on each other. Their coefficients are then arbitrary."""
    if withheld[-1, -1]:
        return False
    scatter = information[:-1, :-1] - np.outer(information[-1, :-1], information[-1, :-1]) / information[-1, -1]
    known = withheld[:-1, :-1] == 0
    varies = scatter.diagonal() > 1e-9 * information.diagonal()[:-1]
    usable = known.diagonal() & (withheld[-1, :-1] == 0) & varies
    # The features of one column have the same cells withheld, so each column starts one set.
    for partners in np.unique(known[usable] & usable, axis=0) if usable.any() else ():
        chosen = partners.copy()
        for feature in np.flatnonzero(partners):
            if chosen[feature]:
                chosen &= known[feature]
        scale = np.sqrt(scatter.diagonal()[chosen])
        if np.linalg.eigvalsh(scatter[np.ix_(chosen, chosen)] / np.outer(scale, scale))[0] < SINGULAR:
            return True
    return False


def approximate_errors(information: Matrix, withheld: Matrix, widths: Sequence[int], penalty: Matrix | None) -> Matrix:
    """Takes two columns whose block is withheld to be unrelated, given all the others.

    That is the completion with the greatest determinant (Dempster, 1972). The last row and column are the intercept's.
    Given the `penalty` on the information's diagonal, the errors are those of the penalized estimate, as in ridge.dml.
    """
    unknown = np.full(len(information), np.nan)
    if withheld[-1].any() or withheld.diagonal().any():
        return unknown
    means = information[-1, :-1] / information[-1, -1]
    scatter = np.where(withheld[:-1, :-1] != 0, 0, information[:-1, :-1] - np.outer(means, information[-1, :-1]))
    scale = np.sqrt(scatter.diagonal())
    scatter = scatter / np.outer(scale, scale)
    blocks = np.split(np.arange(len(scatter)), np.cumsum(widths[:-2]))
    blocks = [block for block in blocks if withheld[block[0]].any()]
    try:
        for block in blocks * SWEEPS:
            hidden = np.flatnonzero(withheld[block[0], :-1])
            known = np.setdiff1d(np.flatnonzero(withheld[block[0], :-1] == 0), block)
            slopes = np.linalg.solve(scatter[np.ix_(known, known)], scatter[np.ix_(known, block)])
            scatter[np.ix_(hidden, block)] = scatter[np.ix_(hidden, known)] @ slopes
            scatter[np.ix_(block, hidden)] = scatter[np.ix_(hidden, block)].T
        np.linalg.cholesky(scatter)
    except np.linalg.LinAlgError:
        return unknown
    inverse = np.linalg.inv(scatter)
    if penalty is not None:
        scatter = scatter - np.diag(np.ravel(penalty)[:-1] / scale**2)
    # Along a dependence the rows' own scatter is only rounding, of either sign, which the inverse would magnify.
    strengths, directions = np.linalg.eigh(scatter)
    strengths = np.where(strengths > ROUNDING * strengths[-1], strengths, 0)
    root = inverse @ directions * np.sqrt(strengths) / scale[:, None]
    return np.sqrt(np.append((root**2).sum(axis=1), 1 / information[-1, -1] + ((means @ root) ** 2).sum()))
