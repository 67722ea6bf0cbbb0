"""Random fitting loops. A design, a model, an optimizer and a way to stop are drawn apart, and put together."""

from collections.abc import Callable
from dataclasses import dataclass
from random import Random

import numpy as np

from . import books
from .arithmetic import Reordered
from .draft import Cohort, Draft, literal
from .functions import Undefined
from .syntax import braced
from .verdict import Reference, distance

LOGISTIC = ["1 / (1 + exp(-{0}))", "sigmoid({0})", "exp({0}) / (1 + exp({0}))", "0.5 + 0.5 * tanh({0} / 2)"]
LOGISTIC += ["ifelse({0} >= 0, 1 / (1 + exp(-{0})), exp({0}) / (1 + exp({0})))"]


@dataclass(frozen=True)
class Model:
    """Expressions of the score `{0}` and the label `y`."""

    label: int
    slopes: list[str]  # spellings of the loss's derivative
    loss: str
    curvature: float  # of the loss, roughly, at a score of zero


_LOG_LOSS = "log(1 + exp({0})) - y * {0}"
MODELS = 8 * [Model(books.BINARY, [f"({link}) - y" for link in LOGISTIC], _LOG_LOSS, 0.25)] + [
    Model(books.BINARY, ["(1 - 2 * y) / (1 + exp((2 * y - 1) * {0}))"], "log(1 + exp((1 - 2 * y) * {0}))", 0.25),
    Model(books.BINARY, ["min(max(sigmoid({0}), 0.05), 0.9) - y"], _LOG_LOSS, 0.25),
    Model(books.BINARY, ["1 - exp(-exp({0})) - y"], "(1 - exp(-exp({0})) - y) ^ 2", 0.37),
    Model(books.BINARY, ["0.5 + atan({0}) / pi - y"], "(0.5 + atan({0}) / pi - y) ^ 2", 0.32),
    Model(books.BINARY, ["(sigmoid({0}) - y) * sigmoid({0}) * (1 - sigmoid({0}))"], "(sigmoid({0}) - y) ^ 2 / 2", 0.07),
    Model(books.BINARY, ["(1 - 2 * y) * max(1 - (2 * y - 1) * {0}, 0)"], "max(1 - (2 * y - 1) * {0}, 0) ^ 2 / 2", 1),
    Model(books.COUNT, ["exp({0}) - y", "exp(min({0}, 3)) - y"], "exp({0}) - y * {0}", 2),
    Model(books.COUNT, ["log(1 + exp({0})) - y"], "(log(1 + exp({0})) - y) ^ 2", 0.5),
    Model(books.POSITIVE, ["1 - y * exp(-{0})", "1 - y / exp({0})"], "{0} + y * exp(-{0})", 1.5),
    Model(
        books.POSITIVE, ["exp(0.5 * {0}) - y * exp(-0.5 * {0})"], "2 * exp(0.5 * {0}) + 2 * y * exp(-0.5 * {0})", 1.3
    ),
    Model(books.REAL, ["{0} - y"], "({0} - y) ^ 2 / 2", 1),
    Model(books.REAL, ["min(max({0} - y, -1), 1)", "tanh({0} - y)"], "log(cosh({0} - y))", 0.6),
    Model(books.REAL, ["({0} - y) / (1 + ({0} - y) ^ 2)"], "log(1 + ({0} - y) ^ 2) / 2", 0.4),
    Model(books.REAL, ["({0} > y) - 0.3", "sign({0} - y)"], "abs({0} - y)", 0.5),
    Model(books.REAL, ["max({0}, 0) + 0.1 * {0} - y", "{0} + 0.3 * sin(5 * {0}) - y"], "({0} - y) ^ 2", 1.2),
]


# Ranges of the step, in units of the longest that is stable at the start.
EDGE = (0.5, 60)
STEPS = [(0.01, 0.1), (0.05, 0.5), (0.05, 0.5), (0.3, 1), (0.8, 3), (2, 30), EDGE, EDGE]
BISECTIONS = 7

# Half of the fits are of the usual kind, long and smooth, which the engine is likeliest to take a shortcut through.
USUAL_STEPS = [(0.01, 0.1), (0.05, 0.5), (0.05, 0.5), (0.2, 0.8), (0.6, 1.5), (1.5, 12)]
_KINKS = ("min(", "max(", "sign(", " > y")
SMOOTH_MODELS = [model for model in MODELS if not any(kink in model.slopes[0] for kink in _KINKS)]


def random_loop(seed: int, book: books.Book) -> str:
    random = Random(f"loop {seed}")
    while True:
        try:
            with np.errstate(all="ignore"):
                return Fit(Draft(random, book)).script()
        except (Undefined, np.linalg.LinAlgError):
            continue


class Fit:
    def __init__(self, draft: Draft):
        self.draft, self.random, self.pick = draft, draft.random, draft.random.choice
        self.is_usual = self.chance(0.5)
        self.model = self.pick(SMOOTH_MODELS if self.is_usual else MODELS)
        self.slope = self.pick(self.model.slopes)
        self.ridge = self.pick([0, 0.001, 0.001, 0.01, 0.1])
        self.is_weighted = self.chance(0.25)
        self.offset = " + offset" * self.chance(0.1)
        self.iterations = self.pick([100, 150, 200, 300] + [20, 50, 100] * (not self.is_usual))
        self.setup, self.results = [], ["beta"]

    def script(self) -> str:
        self.design()
        optimizers = [self.descent] * 9 + [self.momentum, self.nesterov, self.carried_scores] * 2
        optimizers += [self.proximal, self.averaged]
        if not self.is_usual:
            optimizers += 2 * [self.adam, self.line_search, self.newton, self.secant, self.conjugate]
            optimizers += 2 * [self.multinomial, self.alternating]
        low, high = self.pick(USUAL_STEPS if self.is_usual else STEPS)
        if high > 3:
            self.iterations = self.pick([150, 300, 300])  # for a rounding error to grow
        loop = self.repeated(self.pick(optimizers)())
        results = self.results + self.random.sample(
            [f"as.matrix({self.loss('beta')})", "colSds(X %*% beta)"], self.pick([0, 0, 1])
        )
        writes = [f'out{at} = {result}\nwrite(out{at}, "out{at}")' for at, result in enumerate(results, 1)]
        head, tail = self.draft.text(), "\n".join([*self.setup, loop, *writes])
        unit = self.longest_stable_step()
        with_step = lambda size: f"{head}step = {literal(size * unit, 4)}\n{tail}\n"
        if (low, high) == EDGE:
            return self.at_the_edge(with_step, low, high)
        return with_step(low * (high / low) ** self.random.random())

    def choose_cohort(self) -> Cohort:
        everyone = self.draft.everyone
        if not self.chance(0.25):
            return everyone
        codes = self.draft.table("codes", everyone)
        tests = [f"{codes}[, {books.COIN}] == 1", f"{codes}[, {books.SEGMENT}] != 2"]
        return self.draft.cohort(everyone, self.pick(tests))

    def design(self) -> None:
        draft, cohort = self.draft, self.choose_cohort()
        table = self.pick(["features", "features", "unruly", "unruly", "gappy"])
        draft.emit(f"X = {draft.table(table, cohort)}")
        if self.chance(0.3):
            draft.emit(f"X = X[, {self.random.randint(1, 3)}:ncol(X)]")
        if table == "gappy":
            draft.emit("known = replace(target=X, pattern=NaN, replacement=0)")
            draft.emit("X = known + is.nan(X) * (colSums(known) / colSums(!is.nan(X)))")
        if table == "gappy" or self.chance(0.2):
            draft.emit(self.pick(["X = (X - colMeans(X)) / colSds(X)", "[X, centres, spreads] = scale(X, TRUE, TRUE)"]))
        if self.chance(0.15):
            draft.emit(
                self.pick(["X = min(max(X, -2), 2)", "X = cbind(X, X[, 1] * X[, 2])", "X = cbind(X, tanh(X[, 1]))"])
            )
        if self.chance(0.15):
            draft.emit(
                f"X = cbind(X, {draft.table('codes', cohort)}[, {books.RARE if cohort.parent is None else books.IN_SEGMENT}])"
            )
        if self.chance(0.7):
            draft.emit("X = cbind(X, matrix(1, rows=nrow(X), cols=1))")
        labels = draft.table("labels", cohort)
        draft.emit(f"y = {labels}[, {self.model.label}]")
        draft.emit(f"w = {labels}[, {books.WEIGHT}]\nn = sum(w)" if self.is_weighted else "n = nrow(X)")
        if self.offset:
            draft.emit(f"offset = log({labels}[, {books.WEIGHT}])")
        draft.emit(self.pick(3 * ["beta = matrix(0, rows=ncol(X), cols=1)"] + ["beta = sin(seq(1, ncol(X))) / 10"]))

    def longest_stable_step(self) -> float:
        """At the start, and roughly."""
        design = self.draft.value("X")
        return 2 / (self.model.curvature * np.linalg.eigvalsh(design.T @ design / len(design))[-1] + self.ridge)

    def at_the_edge(self, with_step: Callable[[float], str], low: float, high: float) -> str:
        """Bisects for a step at which rounding grows to about the tolerance, where the check is hardest."""
        aim = 10 ** self.random.uniform(-10, -4)
        for _ in range(BISECTIONS):
            middle = (low * high) ** 0.5
            reference = Reference(with_step(middle))
            drift = distance(reference.answer(Reordered(0)), reference.double)
            if aim / 10 < drift < aim * 100:
                return with_step(middle)
            low, high = (middle, high) if drift < aim else (low, middle)
        return with_step(high)

    def gradient(self, at: str, score: str | None = None) -> list[str]:
        lines = [f"score = {score or f'X %*% {at}'}{self.offset}", f"r = {self.slope.format('score')}"]
        ways = ["t(X) %*% {0} / n", "t(t({0}) %*% X) / n", "t(colSums(X * {0})) / n", "t(X) %*% ({0} / n)"]
        total = self.pick(ways[:1] * 3 + ways).format("(w * r)" if self.is_weighted else "r")
        lines.append(f"g = {total}" + f" + {self.ridge} * {at}" * bool(self.ridge))
        if score or not self.chance(0.15):
            return lines
        names = ["X", "y", at] + ["w"] * self.is_weighted + ["offset"] * bool(self.offset)
        parameters = ", ".join(f"Matrix[Double] {name}" for name in names)
        body = braced("\n".join(lines))
        self.draft.declare(f"gradient = function({parameters}, Double n) return (Matrix[Double] g) {body}")
        return [f"g = gradient({', '.join(names)}, n)"]

    def loss(self, at: str) -> str:
        terms = self.model.loss.format(f"(X %*% {at}{self.offset})")
        return f"sum({'w * ' * self.is_weighted}({terms})) / n" + f" + {self.ridge / 2} * sum({at} ^ 2)" * bool(
            self.ridge
        )

    # Optimizers: each gives the body of the loop, which leaves the gradient in `g`.

    def descent(self) -> list[str]:
        schedule = self.pick(
            [""] * 5 + [" / sqrt(i)", " / (1 + 0.02 * i)", " * min(i / 20, 1)", " / max(1, sqrt(sum(g ^ 2)) * 5)"]
        )
        if self.chance(0.1):
            # A spell of long steps, in which an error may grow and hide again.
            first, length = self.random.randint(5, self.iterations), self.pick([3, 10, 30])
            schedule = f" * ifelse(i >= {first} & i < {first + length}, {self.pick([3, 10, 40])}, 1)"
        return [*self.gradient("beta"), f"beta = beta - step{schedule} * g"]

    def momentum(self) -> list[str]:
        self.setup.append("velocity = beta * 0")
        return [
            *self.gradient("beta"),
            f"velocity = {self.inertia()} * velocity - step * g",
            "beta = beta + velocity",
        ]

    def nesterov(self) -> list[str]:
        self.setup.append("previous = beta")
        ahead = f"ahead = beta + {self.pick([self.inertia(), '(i - 1) / (i + 2)'])} * (beta - previous)"
        return [ahead, *self.gradient("ahead"), "previous = beta", "beta = ahead - step * g"]

    def carried_scores(self) -> list[str]:
        self.setup.append("carried = X %*% beta")
        update = self.pick(["carried - step * (X %*% g)", "carried + X %*% (-step * g)", "X %*% beta"])
        return [*self.gradient("beta", "carried"), "beta = beta - step * g", f"carried = {update}"]

    def adam(self) -> list[str]:
        self.setup += ["first = beta * 0", "second = beta * 0"]
        rate, floor = self.pick([0.002, 0.01, 0.05, 0.3]), self.pick(["1e-8", "1e-3"])
        moments = ["first = 0.9 * first + 0.1 * g", "second = 0.999 * second + 0.001 * g ^ 2"]
        move = f"first / (1 - 0.9 ^ i) / (sqrt(second / (1 - 0.999 ^ i)) + {floor})"
        return [*self.gradient("beta"), *moments, f"beta = beta - {rate} * {move}"]

    def line_search(self) -> list[str]:
        self.iterations = self.pick([5, 10, 25])
        trial = ["trial = beta - stride * g", f"after = {self.loss('trial')}"]
        shorter = braced("\n".join(["stride = stride / 2", *trial]))
        search = f"while (after > before - 0.3 * stride * sum(g ^ 2) & stride > step / 100) {shorter}"
        return [
            *self.gradient("beta"),
            f"before = {self.loss('beta')}",
            "stride = 2 * step",
            *trial,
            search,
            "beta = trial",
        ]

    def proximal(self) -> list[str]:
        projections = [
            "sign(moved) * max(abs(moved) - step * 0.02, 0)",
            "max(moved, 0)",
            "min(max(moved, -0.3), 0.3)",
        ]
        return [*self.gradient("beta"), "moved = beta - step * g", f"beta = {self.pick(projections)}"]

    def newton(self) -> list[str]:
        self.iterations = self.pick([4, 8, 15])
        bend = f"{4 * self.model.curvature} * sigmoid(X %*% beta) * sigmoid(-(X %*% beta))"
        hessian = f"t(X) %*% (X * ({bend})) / n + diag(matrix({self.ridge + 0.001}, rows=ncol(X), cols=1))"
        return [*self.gradient("beta"), f"beta = beta - {self.pick([1, 1, 0.5])} * solve({hessian}, g)"]

    def secant(self) -> list[str]:
        """Barzilai and Borwein's step, which feeds on differences of gradients."""
        self.iterations = self.pick([8, 15, 40])
        self.setup += ["stride = step / 4", "move = beta * 0", "last = beta * 0"]
        adapt = "if (i > 1) { stride = sum(move ^ 2) / abs(sum(move * (g - last))) }"
        return [*self.gradient("beta"), adapt, "last = g", "move = -stride * g", "beta = beta + move"]

    def conjugate(self) -> list[str]:
        """Fletcher and Reeves's directions, with the step that is exact for least squares."""
        self.iterations = self.pick([4, 8, 20])
        self.setup += ["direction = beta * 0", "size = 1"]
        turn = ["direction = sum(g ^ 2) / size * direction - g", "size = sum(g ^ 2)"]
        bend = f"{self.model.curvature} * sum(direction * (t(X) %*% (X %*% direction))) / nrow(X)"
        return [
            *self.gradient("beta"),
            *turn,
            f"beta = beta + size / ({bend} + {self.ridge} * sum(direction ^ 2)) * direction",
        ]

    def multinomial(self) -> list[str]:
        self.setup += ["classes = toOneHot(1 + (y > 0.5) + (X[, 1] > 0), 3)", "B = cbind(beta, beta, beta)"]
        self.results = ["B"]
        shares = self.pick(["softmax(X %*% B)", "exp(X %*% B) / rowSums(exp(X %*% B))"])
        gradient = f"g = t(X) %*% ({shares} - classes) / nrow(X) + {self.ridge} * B"
        return [gradient, f"B = B - step * {self.model.curvature * 2} * g", "beta = B[, 1]"]

    def alternating(self) -> list[str]:
        """Two aggregates in turn, the second of which depends on the first."""
        self.setup.append("spread = 1")
        self.results.append("as.matrix(spread)")
        rescale = f"spread = sqrt(0.5 + mean(({self.slope.format('(X %*% beta)')}) ^ 2))"
        return [*self.gradient("beta", "X %*% beta / spread"), "beta = beta - step * g", rescale]

    def averaged(self) -> list[str]:
        self.setup.append("average = beta")
        self.results = ["average"]
        return [*self.descent(), "average = average + (beta - average) / i"]

    def inertia(self) -> float:
        return self.pick([0.5, 0.8, 0.9, 0.9, 0.97])

    def repeated(self, body: list[str]) -> str:
        if self.chance(0.25):
            self.setup.append(f"history = matrix(0, rows={self.iterations}, cols=1)")
            self.results.append("history")
            recorded = self.pick([self.loss("beta"), self.loss("beta"), "sqrt(sum(g ^ 2))"])
            body.append(f"history[i, 1] = {recorded}")
        if self.chance(0.65):
            return f"for (i in 1:{self.iterations}) " + braced("\n".join(body))
        self.setup += ["i = 1", "change = 1", "loss = 1e10"]
        self.results += ["as.matrix(i)"] * self.chance(0.5)
        tests = [["change = sqrt(sum(g ^ 2))"], ["change = max(abs(g))"]]
        tests += [["was = loss", f"loss = {self.loss('beta')}", "change = abs(was - loss)"]]
        body += [*self.pick(tests), "i = i + 1"]
        return f"while (i <= {self.iterations} & change > 1e-{self.random.randint(2, 8)}) " + braced("\n".join(body))

    def chance(self, probability: float) -> bool:
        return self.random.random() < probability
