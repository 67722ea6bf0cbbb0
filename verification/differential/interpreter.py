"""The oracle: runs a script on pooled data, one operation at a time, exactly as it is written."""

from collections.abc import Callable

import numpy as np

from .arithmetic import Double
from .functions import Functions, Undefined, scalar, whole
from .syntax import Node

_CONSTANTS = {"TRUE": 1.0, "FALSE": 0.0, "NaN": np.nan, "Inf": np.inf, "pi": np.pi}
_MOST_ITERATIONS = 5000
# What NumPy raises for operands of the wrong kind or shape. The shrinker writes many such scripts.
_MISUSE = (ValueError, TypeError, IndexError, KeyError, AttributeError, OverflowError, ZeroDivisionError)
_MISUSE += (np.linalg.LinAlgError,)  # which is no ValueError before NumPy 1.25


class Interpreter:
    def __init__(self, read: Callable[[str], np.ndarray], arithmetic: Double):
        self.variables, self.outputs = {}, {}
        self._read, self._type, self._functions = read, arithmetic.type, Functions(arithmetic)
        self._defined, self._iterations = {}, 0

    def run(self, node: Node):
        """Runs statements, or gives the value of an expression."""
        try:
            with np.errstate(all="ignore"):
                return self._run(node)
        except _MISUSE as error:
            raise Undefined(repr(error)) from error

    def _run(self, node: Node):
        return getattr(self, f"_{node.kind}")(node.value, *node.children)

    def _block(self, _, *statements):
        for statement in statements:
            self._run(statement)

    _effect = _block

    def _assign(self, name, value):
        self.variables[name] = self._run(value)

    def _unpack(self, names, call):
        self.variables.update(zip(names, self._run(call), strict=True))

    def _update(self, name, rows, cols, value):
        matrix = self.variables[name].copy()
        matrix[self._slices(matrix, rows, cols)] = self._run(value)
        self.variables[name] = matrix

    def _if(self, _, test, chosen, otherwise):
        self._run(chosen if scalar(self._run(test)) != 0 else otherwise)

    def _while(self, _, test, body):
        while scalar(self._run(test)) != 0:
            self._iterate(body)

    def _for(self, header, span, body):
        first, last = (whole(self._run(bound)) for bound in span.children)
        for count in range(first, last + 1) if first <= last else range(first, last - 1, -1):
            self.variables[header[1]] = self._type(count)
            self._iterate(body)

    def _iterate(self, body):
        self._iterations += 1
        if self._iterations > _MOST_ITERATIONS:
            raise Undefined("a loop that does not end")
        self._run(body)

    def _function(self, signature, body):
        self._defined[signature[0]] = (*signature[1:], body)

    def _number(self, text):
        # A literal is a double in every arithmetic.
        return self._type(float(text))

    def _string(self, text):
        return text

    def _name(self, name):
        return self._type(_CONSTANTS[name]) if name in _CONSTANTS else self.variables[name]

    def _unary(self, symbol, operand):
        value = self._run(operand)
        return -value if symbol == "-" else self._functions.operator("==", value, 0)

    def _binary(self, symbol, left, right):
        if symbol == "%*%" and (weights := self._diagonal(left)) is not None:
            return self._functions.operator("*", self._run(right), weights)
        if symbol == "%*%" and (weights := self._diagonal(right)) is not None:
            return self._functions.operator("*", self._run(left), weights.T)
        return self._functions.operator(symbol, self._run(left), self._run(right))

    def _diagonal(self, factor):
        """As a factor of a product, `diag(w)` only scales."""
        if factor[:2] == ("call", "diag") and (weights := self._run(factor.children[0])).shape[1] == 1:
            return weights
        return None

    def _index(self, _, name, rows, cols):
        matrix = self._run(name)
        if isinstance(matrix, list):
            return dict(enumerate(matrix, 1))[whole(self._run(*rows.children))]
        return matrix[self._slices(matrix, rows, cols)]

    def _slices(self, matrix, *spans):
        slices = []
        for span, size in zip(spans, matrix.shape, strict=True):
            bounds = [whole(self._run(bound)) for bound in span.children] or [1, size]
            if span.children and not 1 <= bounds[0] <= bounds[-1] <= size:
                raise Undefined("an index is out of range")
            slices.append(slice(bounds[0] - 1, bounds[-1]))
        return tuple(slices)

    def _call(self, name, *arguments):
        args = [self._run(each) for each in arguments if each.kind != "named"]
        named = {each.value: self._run(each.children[0]) for each in arguments if each.kind == "named"}
        if name in self._defined:
            return self._call_defined(*self._defined[name], args, named)
        if name == "list":
            return args
        if name == "lapply":
            return [self._call_defined(*self._defined[args[1]], [item, *args[2:]], named) for item in args[0]]
        if name == "read":
            return self._read(*args).astype(self._type, copy=False)
        if name == "write":
            self.outputs[args[1]] = np.atleast_2d(args[0]).astype(float)
            return None
        if name == "print":
            return None
        return self._functions.call(name, *args, **named)

    def _call_defined(self, parameters, results, body, args, named):
        caller = self.variables
        self.variables = dict(zip((name for _, name in parameters), args)) | named
        try:
            self._run(body)
            values = tuple(self.variables[name] for _, name in results)
        finally:
            self.variables = caller
        return values if values[1:] else values[0]
