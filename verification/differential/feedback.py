"""Random fits whose errors feed back in ways that a bound on the curvature does not cover, or only just.

Each has a `strength`, which is tuned until rounding grows to about the tolerance. The growth is put where the path
hardly shows it: in columns whose gradient is zero by symmetry, or at a point of rest.
"""

from random import Random

import numpy as np

from . import books
from .draft import Cohort, Draft, literal
from .functions import Undefined
from .loops import MODELS, Fit

STRENGTHS = (0.03, 30)


def random_feedback(seed: int, book: books.Book) -> str:
    random = Random(f"feedback {seed}")
    while True:
        try:
            with np.errstate(all="ignore"):
                return FeedbackFit(Draft(random, book)).script()
        except (Undefined, np.linalg.LinAlgError):
            continue


class FeedbackFit(Fit):
    def __init__(self, draft: Draft):
        super().__init__(draft)
        self.iterations = self.pick([150, 300, 300])
        if self.chance(0.7):
            self.model, self.is_weighted = MODELS[0], False
            self.slope = self.pick(self.model.slopes)

    def script(self) -> str:
        self.design()
        self.hide_two_columns()
        kinds = [self.skewed, self.skewed, self.concave, self.swinging, self.swinging, self.pushed]
        body = self.pick(kinds + [self.steered, self.second_fit])()
        if self.chance(0.3):
            body = self.from_rest(body)
        loop = self.repeated(body)
        writes = [f'out{at} = {result}\nwrite(out{at}, "out{at}")' for at, result in enumerate(self.results, 1)]
        step = literal(self.random.uniform(0.05, 0.5) * self.longest_stable_step(), 4)
        head, tail = f"{self.draft.text()}step = {step}\n", "\n".join([*self.setup, loop, *writes])
        with_strength = lambda size: f"{head}strength = {literal(size, 4)}\n{tail}\n"
        if self.chance(0.7):
            return self.at_the_edge(with_strength, *STRENGTHS)
        return with_strength(STRENGTHS[0] * 30 ** self.random.random())

    def choose_cohort(self) -> Cohort:
        """A cohort would part the pairs of rows."""
        return self.draft.everyone

    def hide_two_columns(self) -> None:
        """Rows come in pairs that are mirror images in these columns, which go first.

        One is set only in a small group, whose scores may lie where the link is flat.
        """
        draft = self.draft
        draft.emit(f"mirrored = {draft.table('unruly', draft.everyone)}")
        draft.emit("side = mirrored[, ncol(mirrored)]")
        draft.emit("group = mirrored[, 2]")
        sizes = self.pick(["cbind(1 - group, group)"] * 2 + ["cbind(group, tanh(mirrored[, 3]))"])
        draft.emit(f"hidden = side * {sizes}")
        draft.emit("X = cbind(hidden / sqrt(colMeans(hidden ^ 2)), X)")
        draft.emit("beta = rbind(matrix(0, rows=2, cols=1), beta)")
        if self.chance(0.7):
            self.offset = " + offset"
            draft.emit(f"offset = {self.pick([-3, -5])} * group")
        draft.emit("unseen = seq(1, ncol(X)) <= 2")

    def from_rest(self, body: list[str]) -> list[str]:
        """Takes the first gradient off every later one, so that the fit starts next to a point of rest."""
        self.setup += ["beta = beta + sin(seq(1, ncol(X))) * !unseen", "first = beta * 0"]
        at = next(at for at, line in enumerate(body) if line.startswith("g = ")) + 1
        return [*body[:at], "if (i == 1) { first = g + 1e-11 }", "g = g - first", *body[at:]]

    # Each of these gives the body of the loop, as the optimizers of a `Fit` do.

    def skewed(self) -> list[str]:
        """A preconditioner that is not positive definite in the hidden columns, or not symmetric."""
        block = self.pick([(-0.5, 1, -1, 1.5)] * 3 + [(0, 1, -1, 0), (0.2, 1, -1, 0.2), (1, 0, 0, -0.1), (1, 0, 0, 4)])
        cells = " ".join(str(round(cell * self.random.uniform(0.8, 1.2), 3)) for cell in block)
        self.setup += ["P = diag(1 - unseen)", f'P[1:2, 1:2] = strength * matrix("{cells}", rows=2, cols=2)']
        return [*self.gradient("beta"), "beta = beta - step * (P %*% g)"]

    def concave(self) -> list[str]:
        penalty = self.pick(["beta", "unseen * beta", "unseen * sin(beta)"])
        return [*self.gradient("beta"), f"beta = beta - step * g + strength / 30 * {penalty}"]

    def swinging(self) -> list[str]:
        """Heavy momentum, whose step or whose inertia may rise and fall."""
        self.setup += ["velocity = beta * 0", f"beta = beta + {self.pick([0, 1, 3])} * cos(seq(1, ncol(X))) * !unseen"]
        wave = f"cos({self.random.uniform(0.3, 3):.2f} * i)"
        inertia = self.pick([0.9, 0.97, 0.995, f"(0.9 + 0.09 * {wave})"])
        rate = self.pick(["", f" * (1 + 0.3 * {wave})"])
        update = f"velocity = {inertia} * velocity - step * strength{rate} * g"
        ahead = f"ahead = beta + {self.pick([0, 0, 0.5, 0.9])} * velocity"
        return [ahead, *self.gradient("ahead"), update, "beta = beta + velocity"]

    def pushed(self) -> list[str]:
        """Ordinary momentum, on a path that is kept swinging from outside."""
        self.setup.append("velocity = beta * 0")
        push = f"strength / 10 * cos({self.random.uniform(0.3, 2):.2f} * i) * (seq(1, ncol(X)) == ncol(X))"
        update = f"velocity = {self.inertia()} * velocity - step * g + {push}"
        return [*self.gradient("beta"), update, "beta = beta + velocity"]

    def steered(self) -> list[str]:
        """The loss sets the step, or moves the hidden coefficients."""
        self.setup.append("before = 0")
        moves = ["step * strength * now * g", "step * g * (1 + strength * tanh(100 * (before - now)))"]
        moves.append("step * g + strength * unseen * (before - now) * (i > 1)")
        update = [f"now = {self.loss('beta')}", f"beta = beta - {self.pick(moves)}", "before = now"]
        return [*self.gradient("beta"), *update]

    def second_fit(self) -> list[str]:
        """A plain sum steers coefficients of its own, from near their point of rest."""
        self.setup += ["other = beta * 0 + 0.1", "aim = mean(sigmoid(X %*% other)) + 1e-12"]
        self.results.append("other")
        update = "other = other - 10 * strength * t(colMeans(X)) * (mean(sigmoid(X %*% other)) - aim)"
        return [*self.gradient("beta"), "beta = beta - step * g", update]
