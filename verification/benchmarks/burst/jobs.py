"""What each job computes, and in which style its analyst writes it."""

from dataclasses import dataclass, field

from .cohorts import Cohort

DENSE_COLUMNS = 360
WINSORISED_DEVIATIONS = 3
NEWTON_CONVERGED, MOST_NEWTON_STEPS = 1e-8, 25


@dataclass(frozen=True)
class Preparation:
    """What is done to a loan tape's columns first, over all the rows of the job's lenders."""

    fill: str  # of gaps: zero, or the mean of the column once its tail is tamed
    tail: str  # log, which takes log(1 + x), or cap
    caps: tuple[float, ...] = field(repr=False)  # one for each dense column


@dataclass(frozen=True)
class Design:
    """The matrix that a model is fitted to."""

    cohort: Cohort
    ranges: tuple[tuple[int, int], ...]  # of columns, counted from 1, with both ends
    standardized: bool
    intercept: bool
    selection: str  # removeEmpty, weights (a 0/1 factor in each sum) or zeroed (rows multiplied by it)
    cleaned: bool = False  # the dense columns are first imputed with their means over all rows, and then winsorised
    preparation: Preparation | None = None
    lenders: tuple[int, ...] = ()  # those that the job names, counted from 1; without any, all of them

    @property
    def columns(self) -> list[int]:
        """Counted from 0."""
        return [column for first, last in self.ranges for column in range(first - 1, last)]


@dataclass(frozen=True)
class Style:
    """Choices that change the text, and not the answer."""

    product: str  # t(X) %*% r, a variable Xt, or t(t(r) %*% X)
    loop: str  # while or for
    function: bool
    carried: bool  # a vector of row length is updated from one iteration to the next


@dataclass(frozen=True)
class Ridge:
    """Solves (X'X + reg n I) beta = X' margins."""

    kind = "cg"
    design: Design
    style: Style
    reg: float


@dataclass(frozen=True)
class Pca:
    """The k leading components of the covariance, which for a standardized design is the correlation."""

    kind = "pca"
    design: Design
    style: Style
    k: int
    centring: str  # of the rows, or of the cross product afterwards
    decomposition: str  # eigen with rev, eigen with order, or svd


@dataclass(frozen=True)
class Logistic:
    """From zero: v = momentum v - step / (1 + decay i) gradient; beta += v. Nesterov looks a step ahead first."""

    kind = "logistic"
    design: Design
    style: Style
    iterations: int
    step: float
    decay: float
    reg: float
    momentum: float
    nesterov: bool
    monitored: bool  # the mean loss at each gradient's point is an output too
    signed_labels: bool


@dataclass(frozen=True)
class LineSearch:
    """A logit's descent from zero. Each step shrinks until the objective falls by that share of what its slope promises."""

    kind = "search"
    design: Design
    style: Style
    iterations: int
    step: float
    shrink: float
    share: float
    reg: float


@dataclass(frozen=True)
class Newton:
    """A logit by Newton's method from zero, until no coefficient moves by more than `NEWTON_CONVERGED`."""

    kind = "newton"
    design: Design
    style: Style
    reg: float
    solver: str  # of each step: cg, or solve with the whole Hessian


Job = Ridge | Pca | Logistic | LineSearch | Newton
KINDS = (Ridge.kind, Pca.kind, Logistic.kind)
OTHER_FITS = (LineSearch.kind, Newton.kind)
