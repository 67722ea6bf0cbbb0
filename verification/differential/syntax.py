"""Parses and prints the DML that the generators write, so that a finding is a plain script that anyone can edit."""

import re
from collections.abc import Iterator
from typing import NamedTuple


class Node(NamedTuple):
    """One type for every construct, which keeps the shrinker's tree surgery general."""

    kind: str
    value: str | tuple = ""
    children: tuple["Node", ...] = ()

    def walk(self) -> Iterator["Node"]:
        yield self
        for child in self.children:
            yield from child.walk()


_TOKEN = re.compile(r'#.*|"[^"]*"|\d+\.?\d*(?:[eE][-+]?\d+)?|[A-Za-z_][\w.]*|%\*%|%/%|%%|[<>=!+]=|&&|\|\||[^\s;]')
_LEVELS = ["| ||", "& &&", "!", "< <= > >= == !=", "+ -", "* /", "%% %/%", "%*%", "negate", "^"]
_BINDING = {symbol: level for level, symbols in enumerate(_LEVELS) for symbol in symbols.split()}


def parse(script: str) -> Node:
    return _Parser(script).statements(until="")


def parse_expression(text: str) -> Node:
    return _Parser(text).expression()


class _Parser:
    def __init__(self, text: str):
        self._tokens = ["", "", *(token for token in reversed(_TOKEN.findall(text)) if token[0] != "#")]

    def statements(self, until: str) -> Node:
        statements = []
        while not self._accept(until):
            statements.append(self._statement())
        return Node("block", "", tuple(statements))

    def expression(self, level=0) -> Node:
        if self._accept("-"):
            left = Node("unary", "-", (self.expression(_BINDING["negate"]),))
        elif self._accept("!"):
            left = Node("unary", "!", (self.expression(_BINDING["!"]),))
        else:
            left = self._primary()
        while _BINDING.get(symbol := self._tokens[-1], -1) >= level and symbol != "!":
            self._tokens.pop()
            left = Node("binary", symbol, (left, self.expression(_BINDING[symbol] + (symbol != "^"))))
        return left

    def _statement(self) -> Node:
        if self._accept("if"):
            test, chosen = self._primary(), self._block()
            return Node("if", "", (test, chosen, self._block() if self._accept("else") else Node("block")))
        if self._accept("while"):
            return Node("while", "", (self._primary(), self._block()))
        if self._tokens[-1] in ("for", "parfor"):
            keyword, _, counter, _ = (self._tokens.pop() for _ in range(4))
            span = self._span()
            self._expect(")")
            return Node("for", (keyword, counter), (span, self._block()))
        if self._accept("["):
            names = self._list(self._tokens.pop, "]")
            self._expect("=")
            return Node("unpack", names, (self._right_side(),))
        target = self._primary()
        if target.kind == "call":
            return Node("effect", "", (target,))
        if self._accept("+="):
            return Node("assign", target.value, (Node("binary", "+", (target, self.expression())),))
        self._expect("=")
        if self._accept("function"):
            parameters = self._declarations()
            self._expect("return")
            return Node("function", (target.value, parameters, self._declarations()), (self._block(),))
        if target.kind == "index":
            return Node("update", target.children[0].value, (*target.children[1:], self.expression()))
        return Node("assign", target.value, (self.expression(),))

    def _right_side(self) -> Node:
        name = self._tokens.pop()
        self._expect("(")
        return Node("call", name, self._list(self._argument, ")"))

    def _block(self) -> Node:
        return self.statements(until="}") if self._accept("{") else Node("block", "", (self._statement(),))

    def _declarations(self) -> tuple:
        def declaration():
            words = []
            while self._tokens[-1] not in ",)":
                words.append(self._tokens.pop())
            return "".join(words[:-1]), words[-1]

        self._expect("(")
        return self._list(declaration, ")")

    def _primary(self) -> Node:
        token = self._tokens[-1]
        if self._accept("("):
            inner = self.expression()
            self._expect(")")
            return inner
        if token[:1].isdigit():
            return Node("number", self._tokens.pop())
        if token[:1] == '"':
            return Node("string", self._tokens.pop()[1:-1])
        if not token[:1].isalpha():
            raise SyntaxError(f"unexpected {token!r}")
        if self._tokens[-2] == "(":
            return self._right_side()
        name = Node("name", self._tokens.pop())
        # A bracket may also begin the next statement, as in `[a, b] = f(x)`, where a name and a comma come first.
        if self._tokens[-1] != "[" or self._begins_unpacking():
            return name
        self._tokens.pop()
        rows = self._span()
        cols = self._span() if self._accept(",") else Node("span", "absent")
        self._expect("]")
        return Node("index", "", (name, rows, cols))

    def _begins_unpacking(self) -> bool:
        return bool(re.match(r"\[ [A-Za-z]\w*( , [A-Za-z]\w*)+ \] = [A-Za-z]\w* \(", " ".join(self._tokens[:-16:-1])))

    def _span(self) -> Node:
        if self._tokens[-1] in ",]":
            return Node("span")
        first = self.expression()
        return Node("span", "", (first, self.expression()) if self._accept(":") else (first,))

    def _argument(self) -> Node:
        if self._tokens[-2] != "=":
            return self.expression()
        name, _ = self._tokens.pop(), self._tokens.pop()
        return Node("named", name, (self.expression(),))

    def _list(self, item, close: str) -> tuple:
        items = []
        while not self._accept(close):
            items.append(item())
            self._accept(",")
        return tuple(items)

    def _accept(self, token: str) -> bool:
        return self._tokens[-1] == token and self._tokens.pop() == token

    def _expect(self, token: str) -> None:
        if not self._accept(token):
            raise SyntaxError(f"expected {token!r}, not {self._tokens[-1]!r}")


def show(node: Node) -> str:
    """Brackets every operand that is itself an operation, so the text does not depend on precedence."""
    parts = [show(child) for child in node.children]
    operands = [f"({part})" if child.kind in ("binary", "unary") else part for child, part in zip(node.children, parts)]
    match node.kind:
        case "number" | "name":
            return node.value
        case "string":
            return f'"{node.value}"'
        case "unary":
            return node.value + operands[0]
        case "binary":
            return f" {node.value} ".join(operands)
        case "call":
            return f"{node.value}({', '.join(parts)})"
        case "named":
            return f"{node.value}={parts[0]}"
        case "span":
            return ":".join(operands)
        case "index":
            return ("{}[{}]" if node.children[2].value else "{}[{}, {}]").format(*parts)
        case "assign":
            return f"{node.value} = {parts[0]}"
        case "update":
            return "{}[{}, {}] = {}".format(node.value, *parts)
        case "unpack":
            return f"[{', '.join(node.value)}] = {parts[0]}"
        case "effect" | "block":
            return "\n".join(parts)
        case "if":
            return f"if ({parts[0]}) {braced(parts[1])}" + (f" else {braced(parts[2])}" if parts[2] else "")
        case "while":
            return f"while ({parts[0]}) {braced(parts[1])}"
        case "for":
            return "{} ({} in {}) {}".format(*node.value, parts[0], braced(parts[1]))
        case "function":
            name, *lists = node.value
            parameters, results = (", ".join(map(" ".join, declared)) for declared in lists)
            return f"{name} = function({parameters}) return ({results}) {braced(parts[0])}"
    raise ValueError(node.kind)


def braced(body: str) -> str:
    return "{\n" + "".join(f"  {line}\n" for line in body.splitlines()) + "}"


def without_dead_code(tree: Node) -> Node:
    used = {node.value for node in tree.walk() if node.kind in ("name", "call", "string")}
    used |= {name for node in tree.walk() if node.kind == "function" for _, name in node.value[2]}

    def is_live(node: Node) -> bool:
        if node.kind in ("assign", "update"):
            return node.value in used
        if node.kind in ("unpack", "function"):
            return not used.isdisjoint(node.value if node.kind == "unpack" else node.value[:1])
        return True

    def pruned(node: Node) -> Node:
        return node._replace(children=tuple(pruned(child) for child in node.children if is_live(child)))

    smaller = pruned(tree)
    return tree if smaller == tree else without_dead_code(smaller)
