"""Makes a failing script shorter for as long as it fails in the same way."""

from collections.abc import Callable, Iterator

import numpy as np

from . import books
from .arithmetic import Double
from .draft import literal, literal_matrix
from .functions import Undefined
from .interpreter import Interpreter
from .syntax import Node, parse, parse_expression, show, without_dead_code

_EXPRESSIONS = ("unary", "binary", "call", "index")
_MOST_TRIALS = 1200


def shrink(script: str, still_fails: Callable[[str], bool]) -> str:
    best, tried = parse(script), {script}
    while True:
        trees = [*_smaller(best, _constants(best)), *_inlined(best)]
        candidates = {show(without_dead_code(tree)) + "\n" for tree in trees} - tried
        for candidate in sorted(candidates, key=lambda text: (len(text), text)):
            tried.add(candidate)
            if _cost(parse(candidate)) < _cost(best) and still_fails(candidate):
                best = parse(candidate)
                break
            if len(tried) > _MOST_TRIALS:
                return show(best) + "\n"
        else:
            return show(best) + "\n"


def _cost(tree: Node) -> tuple[int, float]:
    nodes = list(tree.walk())
    return len(nodes), sum(float(node.value) for node in nodes if node.kind == "number" and node.value.isdigit())


def _smaller(node: Node, constants: dict[str, Node]) -> Iterator[Node]:
    """Every tree that differs in one place."""
    if node.kind in _EXPRESSIONS and node.value != "write":
        yield from (
            child.children[0] if child.kind == "named" else child for child in node.children if child.kind != "span"
        )
    if node.kind == "assign" and node.value in constants:
        yield node._replace(children=(constants[node.value],))
    if node.kind == "number" and node.value.isdigit() and int(node.value) >= 8:
        yield Node("number", str(int(node.value) * 2 // 3))
    for at, child in enumerate(node.children):
        replaced = lambda *others: node._replace(children=(*node.children[:at], *others, *node.children[at + 1 :]))
        if node.kind == "block":
            yield replaced()
            yield from (replaced(*body.children) for body in child.children if body.kind == "block")
        others = _smaller(child, constants)
        yield from (replaced(other) for other in others if node.kind != "unpack" or other[:2] == child[:2])


def _inlined(tree: Node) -> Iterator[Node]:
    """Every tree in which a variable is replaced by what is assigned to it, other than where a name must stand."""

    def substituted(node: Node, name: str, value: Node) -> Node:
        if node[:2] == ("name", name):
            return value
        if node.kind == "index" and value.kind != "name":
            return node
        return node._replace(children=tuple(substituted(child, name, value) for child in node.children))

    yield from (substituted(tree, node.value, node.children[0]) for node in tree.children if node.kind == "assign")


def _constants(tree: Node) -> dict[str, Node]:
    """The last value of each small variable, as a literal."""
    interpreter = Interpreter(books.read, Double())
    try:
        interpreter.run(tree)
    except Undefined:
        return {}
    numbers = {name: value for name, value in interpreter.variables.items() if not isinstance(value, list)}
    small = {name: value for name, value in numbers.items() if 0 < np.size(value) <= 24}
    return {
        name: parse_expression(literal_matrix(value, 17) if np.ndim(value) else literal(value, 17))
        for name, value in small.items()
        if np.isfinite(value).all()
    }
