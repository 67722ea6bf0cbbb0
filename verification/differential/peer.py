"""Holds the oracle itself against Apache SystemDS, whose language it claims to interpret."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np

from ..harness import systemds
from . import books
from .syntax import parse
from .verdict import Reference, distance

# Where `docs/language.md` says that the two differ, or SystemDS lacks the function or the form.
_DIFFERENT = {"eigen", "svd", "det", "xor", "mse", "rmse", "mae", "rowProds", "rowSds", "lmDS", "softmax"}


def is_comparable(script: str) -> bool:
    """SystemDS skips zeros, so that zero times NaN is zero there. Only data of ordinary sizes are compared."""
    calls = {node.value for node in parse(script).walk() if node.kind == "call"}
    is_ordinary = all((np.abs(books.read(dataset)) < 1e20).all() for dataset in books.datasets_of(script))
    return is_ordinary and calls.isdisjoint(_DIFFERENT) and Reference(script).is_stable


def disagreements(scripts: dict[str, str], at_once: int) -> dict[str, float | None]:
    """How far SystemDS is from the oracle on each script. None where it does not accept the script."""

    def error_of(script: str) -> float | None:
        datasets = {dataset: books.read(dataset) for dataset in books.datasets_of(script)}
        try:
            outputs = systemds.run_pooled(script, {"unused": 0}, datasets, rewrites=False)
        except systemds.ScriptFailed as e:
            print(str(e)[:600])
            return None
        return distance(outputs, Reference(script).double)

    systemds.classpath()
    with ThreadPoolExecutor(at_once) as threads:
        return dict(zip(scripts, threads.map(error_of, scripts.values())))
