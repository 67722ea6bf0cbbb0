"""Holds the oracle itself against Apache SystemDS, whose language it claims to interpret."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np

from ..harness import systemds
from . import books
from .syntax import Node, parse
from .verdict import Reference, distance


def _differs(node: Node) -> bool:
    """Eigenvectors have other signs there, and a weighted covariance is NaN if the first weight is zero."""
    return node.kind == "call" and (node.value in ("eigen", "svd") or node.value == "cov" and len(node.children) == 3)


def is_comparable(script: str) -> bool:
    """SystemDS skips zeros, so that zero times NaN is zero there. Only data of ordinary sizes are compared."""
    is_ordinary = all((np.abs(books.read(dataset)) < 1e20).all() for dataset in books.datasets_of(script))
    return is_ordinary and not any(map(_differs, parse(script).walk())) and Reference(script).is_stable


def distances(scripts: dict[str, str], at_once: int) -> dict[str, float | None]:
    """How far SystemDS is from the oracle on each script. None where it does not accept the script."""

    def error_of(script: str) -> float | None:
        datasets = {dataset: books.read(dataset) for dataset in books.datasets_of(script)}
        try:
            outputs = systemds.run_pooled(script, {"unused": 0}, datasets, rewrites=False)
        except systemds.ScriptFailed:
            return None
        return distance(outputs, Reference(script).double)

    systemds.classpath()
    with ThreadPoolExecutor(at_once) as threads:
        return dict(zip(scripts, threads.map(error_of, scripts.values())))
