"""Relative error, as promise 1 means it."""

import numpy as np

TOLERANCE = 1e-9


def relative_error(value, reference, up_to_sign=False) -> float:
    """Infinite if the shapes differ or a number is not finite. With `up_to_sign`, each column may be negated."""
    value, reference = as_matrix(value), as_matrix(reference)
    if value.shape != reference.shape or not (np.isfinite(value).all() and np.isfinite(reference).all()):
        return np.inf
    scale = np.abs(reference).max(initial=0)
    if scale == 0:
        return np.inf if value.any() else 0.0
    value, reference = value / scale, reference / scale
    if up_to_sign:
        value = value * np.where((value * reference).sum(axis=0) < 0, -1, 1)
    return float(np.linalg.norm(value - reference) / np.linalg.norm(reference))


def worst_error(outputs: dict, references: dict) -> float:
    """Over all the reference's outputs. By convention the one named `components` holds eigenvectors."""
    return max(
        relative_error(outputs[name], reference, up_to_sign=name == "components") if name in outputs else np.inf
        for name, reference in references.items()
    )


def as_matrix(value) -> np.ndarray:
    """A scalar becomes 1 x 1, and a plain vector a column."""
    value = np.asarray(value, dtype=float)
    return value if value.ndim == 2 else value.reshape(-1, 1)
