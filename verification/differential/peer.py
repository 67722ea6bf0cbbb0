"""Holds the oracle itself against Apache SystemDS, whose language it claims to interpret."""

import itertools
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from ..harness import systemds
from . import books
from .arithmetic import Double
from .campaign import script_of
from .interpreter import Interpreter
from .syntax import Node, parse
from .verdict import Reference, distance


def _differs(node: Node) -> bool:
    """Eigenvectors have other signs there, a negative quotient is rounded up, and a weighted covariance is NaN if the
    first weight is zero."""
    if node.kind == "binary":
        return node.value in ("%%", "%/%")
    return node.kind == "call" and (node.value in ("eigen", "svd") or node.value == "cov" and len(node.children) == 3)


def is_comparable(script: str) -> bool:
    """SystemDS skips zeros, so that zero times NaN is zero there. Only data of ordinary sizes are compared."""
    is_ordinary = all((np.abs(books.read(dataset)) < 1e20).all() for dataset in books.datasets_of(script))
    program = parse(script)
    if not is_ordinary or any(map(_differs, program.walk())) or not Reference(script).is_stable:
        return False
    # There an empty cohort has one row of zeros.
    (interpreter := Interpreter(books.read, Double())).run(program)
    return all(np.size(value) for value in interpreter.variables.values() if np.shape(value) != (0, 0))


def sample(family: str, first: int, count: int) -> dict[str, str]:
    """Comparable scripts by name, from every seventh seed on, so that they are of several books."""
    drawn = ((f"{family}-{seed}", script_of(family, seed)) for seed in itertools.count(first, 7))
    return dict(itertools.islice(((name, script) for name, script in drawn if is_comparable(script)), count))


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
