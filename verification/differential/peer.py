"""Holds the oracle itself against Apache SystemDS, whose language it claims to interpret."""

import itertools
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from ..harness import systemds
from . import books
from .arithmetic import Double
from .campaign import script_of
from .functions import Undefined
from .interpreter import Interpreter
from .syntax import Node, parse
from .verdict import Reference, distance


def _differs(node: Node) -> bool:
    """Eigenvectors have other signs there, a negative quotient is rounded up, and a weighted covariance is NaN if the
    first weight is zero."""
    if node.kind == "binary":
        return node.value in ("%%", "%/%")
    return node.kind == "call" and (node.value in ("eigen", "svd") or node.value == "cov" and len(node.children) == 3)


class _Ordinary(Interpreter):
    """SystemDS skips zeros, so that 0 / 0 and 0 * NaN are 0 there. And it gives an empty cohort one row of zeros."""

    def _run(self, node: Node):
        value = super()._run(node)
        if isinstance(value, (np.ndarray, np.floating)) and not (np.size(value) and (np.abs(value) < 1e20).all()):
            raise Undefined("a value that is empty, huge or missing")
        return value


def is_comparable(script: str) -> bool:
    program = parse(script)
    try:
        _Ordinary(books.read, Double()).run(program)
    except Undefined:
        return False
    return not any(map(_differs, program.walk())) and Reference(script).is_stable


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
