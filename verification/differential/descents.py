"""Logistic descents that tempt the engine to prove them: many spellings, hostile rows, and awkward outputs."""

from collections.abc import Sequence
from random import Random
from typing import TypeVar

import numpy as np

from . import books
from .books import BINARY, COIN, GRADE, IN_SEGMENT, POSITIVE, RARE, REAL, REGION, SEGMENT, WEIGHT, Book
from .draft import Draft, literal
from .scripts import random_script
from .ties import random_tie
from .verdict import SCORED_OUTPUT

Option = TypeVar("Option")

ONES = "matrix(1, rows=nrow(F), cols=1)"
STANDARD = "(F - colMeans(F)) / colSds(F)"
AS_GIVEN = ("F", "F", f"cbind(F, {ONES})", "-F", "F * 0.001", "F * 1e6", "F + 3", "cbind(F, F[, 1])", "cbind(F, 0 * u)")
RESCALED = (
    STANDARD,
    f"cbind({STANDARD}, {ONES})",
    f"cbind({ONES}, Z)",
    f"cbind(Z, codes[, {RARE}], codes[, {SEGMENT}] == 2)",
    "(F - colMins(F)) / (colMaxs(F) - colMins(F))",
    "F / colSds(F) - colMeans(F) / colSds(F)",
    "F / sqrt(colMeans(F ^ 2))",
    f"max(min({STANDARD}, 2), -2)",
    "cbind(Z, Z[, 1] ^ 2, log(u))",
)
UNITS = (*["F"] * 10, f"cbind(F, codes[, {RARE}])", "F + 1e9", "F + 1e3", "F + 50", "F * 1e-150")
LABELS = (
    *[f"labels[, {BINARY}]"] * 6,
    f"labels[, {BINARY}] == 1",
    f"1 - labels[, {BINARY}]",
    f"0.05 + 0.9 * labels[, {BINARY}]",
    "features[, 1] > 0",
    f"labels[, {REAL}] > 1.5",
)
MASKS = (
    f"codes[, {SEGMENT}] != 2",
    f"codes[, {COIN}] == 1",
    f"codes[, {IN_SEGMENT}]",
    f"codes[, {REGION}] == 1",
    f"codes[, {GRADE}] >= 3",
    "u > 1",
    f"(u > 0.8) * (codes[, {SEGMENT}] < 3)",
)
# What a cohort does to the rows, and the weight that the gradient needs.
COHORTS = (
    *[("", "")] * 8,
    ("n = sum(m)", "m"),
    ("n = sum(m * u)", "(m * u)"),
    ("n = sum(u)", "u"),
    ("n = 1; v = u / sum(u)", "v"),
    ("v = 1 + 2 * y", "v"),
    ("v = ifelse(y > 0.5, 0.5 / mean(y), 0.5 / (1 - mean(y)))", "v"),
    ("X = X * m; y = y * m; n = sum(m)", ""),
    ("X = X * m; n = sum(m)", "m"),
    ("X = X * m", "u"),
    ("X = X * m", "(u > 1.5)"),
    ("X = X * (1 + 3000 * (1 - m))", "m"),
    ("X = X / m", "m"),
    ("y = y + 9 * (1 - m)", "m"),
    ("X = X / m; " + "; ".join(f'{v} = removeEmpty(target={v}, margin="rows", select=m)' for v in "Xyuo"), ""),
    ("; ".join(f'{v} = removeEmpty(target={v}, margin="rows", select=m)' for v in "Xyuo") + "; n = nrow(X)", "u"),
)
OFFSETS = (*[""] * 12, " + log(o)", " - o", " + 0.5", " + 30", " - mean(o)")
PROBABILITIES = ("sigmoid(z)", "1 / (1 + exp(-z))", "exp(z) / (1 + exp(z))", "1 - 1 / (exp(z) + 1)", "1 - sigmoid(-z)")
RESIDUALS = (*["(p - y)"] * 4, "(-(y - p))", "(-s / (1 + exp(s * z)))", "(s * (sigmoid(s * z) - 1))")
GRADIENTS = (
    *["t(X) %*% ({r}{by}) / n"] * 3,
    "t(X{by}) %*% {r} / n",
    "t(X) %*% ({r}{by} / n)",
    "t(t({r}{by}) %*% X) * (1 / n)",
    "t(colSums(X * ({r}{by}))) / n",
    "-(t(X) %*% (-2 * {r}{by})) / (2 * n)",
)
LOSSES = ("(log(1 + exp(z)) - y * z)", "(-(y * log(p) + (1 - y) * log(1 - p)))", "log(1 + exp(-s * z))")
STARTS = (
    *[""] * 8,
    "w = w + 0.1 / size",
    "w = w - 4 / size",
    "w[d, 1] = log(mean(y) / (1 - mean(y))) / size",
    "w = t(X) %*% (y - 0.5) / n / size ^ 2",
)
# Where the gradient is taken, and the update.
PLAIN = (
    *[("w", "w = w - rate * g")] * 5,
    ("w", "w = (1 - rate * 0.01 * size ^ 2) * w - g * rate"),
    ("w", "w = (w / rate - g) * rate"),
    ("w", "w = w + 1e4 / size - rate * g - 1e4 / size"),
    ("w", "w = t(t(w) - rate * t(g))"),
)
HEAVY = (
    ("w", "vel = b * vel - rate * g; w = w + vel"),
    ("w", "vel = b * vel + g; w = w - rate * vel"),
    ("w", "next = w - rate * g + b * (w - before); before = w; w = next"),
)
NESTEROV = (
    ("w + b * vel", "vel = b * vel - rate * g; w = w + vel"),
    ("w + b * (w - before)", "before = w; w = at - rate * g"),
    ("w", "vel = b * vel + g; w = w - rate * (g + b * vel)"),
)
RATES = (*["step"] * 8, "step / (1 + 0.05 * i)", "step / sqrt(i)", "step * min(1, i / 10)", "step * (1 + i %% 2) / 2")
PENALTIES = (*[""] * 3, " + ridge * at", " + ridge * at", " + ridge * spared * at")
# Made-up gradients take the other arm of many of these.
EVENTS = (
    *[""] * 14,
    "if (sqrt(sum(g ^ 2)) < {small} * size) {{ go = 0 }}",
    "if (max(abs(g)) < {small} * size) {{ go = 0 }}",
    "if (sum(abs(w - old)) < {small} * sum(abs(w))) {{ go = 0 }}",
    "if (sum(w != old) == 0) {{ go = 0 }}",
    "if (max(abs(g)) < {small} * size) {{ step = step * 1.05 }}",
    "if (max(abs(g)) < {small} * size) {{ w = w + 0.01 / size }}",
    "if (max(abs(g)) < {small} * size) {{ w = old + 40 * (w - old) }}",
    "if (max(abs(g)) < {small} * size) {{ b = 0.99 }}",
    "if (max(abs(g)) < {small} * size) {{ y = 1 - y; s = -s }}",
    "if (sum(g * (w - old)) > 0) {{ vel = 0 * vel; before = w }}",
)
OUTPUTS = (
    "i",
    "g",
    "w - old",
    "total / i",
    "w[1, 1]",
    "w[d, 1]",
    "w[1, 1] - w[2, 1]",
    "cbind(w, w, old)",
    "matrix(as.scalar(w[1, 1]), rows=40, cols=40)",
    "exp(w * size)",
    "1 / w",
    "w / sqrt(sum(w ^ 2))",
    "w %*% t(w)",
    "cummax(w)",
    "cumsum(w)",
    "order(target=w, by=1)",
    "sign(w)",
    "sum(w != 0)",
    "sum(g > 0)",
    "round(w * size * 1e6)",
    "rowIndexMax(t(w))",
    "ifelse(w > old, w, -w)",
    "max(w, old)",
    "w * (abs(w) * size > 0.1)",
    "w - round(w * size * 1000) / size / 1000",
    "mean(sigmoid(X %*% w))",
    "mean((X %*% w > 0) == y)",
    "mean((sigmoid(X %*% w) - y) ^ 2)",
    "sum(sigmoid(X %*% w) - y)",
    "sum(X %*% w > X %*% old)",
    "colSums(X %*% cbind(w, old))",
    "mean(u * sum(w > 0))",
    "mean(u * as.scalar(w[1, 1] - old[1, 1]))",
    "colMeans(X * t(w))",
)

# The rest is for descents in the manner of textbooks: an intercept apart, clamps, prints, and rows that are held out.
SCORES = (
    *["X %*% {w} + {c}"] * 4,
    "{c} + X %*% {w}",
    "-(-X %*% {w} - {c})",
    "rowSums(X * t({w})) + {c}",
    "2 * (X %*% ({w} / 2) + {c} / 2)",
    "X %*% {w} + {c} + 0.5",
    "X %*% {w} - mean(o) + {c}",
    "X %*% {w} + {c} + log(o)",
    "X %*% {w} + {c} + 1e6 - 1e6",
    "X %*% {w} + 1e9 + {c} - 1e9",
)
SCORE_CLAMPS = (*["z"] * 8, "max(min(z, 30), -30)", "min(17, max(-17, z))", "-min(-z, 500)", "min(z, 20 * mean(u))")
CLAMPS = (*["p"] * 4, "min(max(p, 1e-12), 1 - 1e-12)", "max(1e-7, min(1 - 1e-7, p))", "1 - max(1 - p, 1e-15)")
PRINTS = (
    *[""] * 4,
    "print(mean((p > 0.5) == y))",
    "print(-mean(y * log(p + 1e-12) + (1 - y) * log(1 - p + 1e-12)))",
    "if (i %% 5 == 0) { print(sd(p)) }",
    "if (i %% 7 == 0) { print(mean(y * (p > mean(p)))) }",
)
# Which rows a last loss is taken of, and how they are weighted.
HELD_OUT = (
    *[("", " * (1 - m)")] * 3,
    ("", " * (o / mean(o))"),
    ("", " * (o - 1)"),
    ("y = 1 - y; s = -s", ""),
    ("X = X * 3 + mean(o)", ""),
    ("X = X * 40", ""),
    ("w = w * (abs(w) > 0.01)", " * (1 - m)"),
    ("w = (w - old) * 1e3", " * (1 - m)"),
    ("c = c * c", " * (1 - m)"),
    ("", " * (X %*% w > 0)"),
    ("", " * (o + c ^ 2)"),
)

# A choice that holds one of these is mostly stepped or refused. It is drawn less often, so that most loops run ahead.
SELDOM = (
    *("-F", "F * 1e", "F + 1e", "colMins", "Z[, 1] ^ 2", f"codes[, {RARE}]", "0.05 + 0.9", "X / m", "3000", "+ 30"),
    *("mean(y) / (1", "1e4 / size", "gappy", "mixed", "uneven", "!= old", "sum(g *", "!= 0", "g > 0", "1e6)", "^ 2)"),
    *("X %*% old", "X %*% cbind", "mean(u *", "X * t(w)", "w) - y", "order(", "w > old"),
)


def _draw(random: Random, options: Sequence[Option]) -> Option:
    weights = [0.12 if any(mark in str(option) for mark in SELDOM) else 1 for option in options]
    return random.choices(options, weights)[0]


def _rows(random: Random, draft: Draft) -> str:
    """Defines X, y, s, n, a weight u and an offset o. Returns the weight of the gradient, if it has one."""
    for table in ("features", "labels", "codes"):
        draft.table(table, draft.everyone)
    table = _draw(random, [*["features"] * 8, *["unruly"] * 5, "gappy", *books.MIXED[:3], "uneven"])
    width = draft.value(draft.table(table, draft.everyone)).shape[1]
    draft.emit(f"F = {table}[, 1:{min(width, random.choice([2, 3, 4, 6, 10, 24]))}]")
    draft.emit(f"u = labels[, {WEIGHT}]; o = labels[, {POSITIVE}]")
    if table == "gappy":
        draft.emit("F = replace(target=F, pattern=NaN, replacement=0)")
    as_given = table in ("features", "unruly") and random.random() < 0.6
    if not as_given:
        draft.emit(f"F = {random.choice(UNITS)}; [Z, centres, spreads] = scale(F)")
    draft.emit(f"X = {_draw(random, AS_GIVEN if as_given else RESCALED)}")
    draft.emit(f"y = {_draw(random, LABELS)}; m = {random.choice(MASKS)}; n = nrow(X); d = ncol(X)")
    cohort, weight = _draw(random, COHORTS)
    draft.emit(f"{cohort}\ns = 2 * y - 1")
    return weight


def _steepest(draft: Draft, weight: str) -> float:
    """The largest curvature that the mean loss can have."""
    with np.errstate(all="ignore"):
        rows = draft.value(f"X * sqrt({weight or 1} / n)")
    rows = np.where(np.abs(rows) < 1e100, rows, 0)
    return float(np.linalg.eigvalsh(rows.T @ rows)[-1] / 4) or 1.0


def _descent(random: Random, book: Book) -> str:
    draft = Draft(random, book)
    weight = _rows(random, draft)
    steepest = _steepest(draft, weight)
    rule = random.choice([PLAIN, PLAIN, HEAVY, NESTEROV])
    point, update = _draw(random, rule)
    momentum = random.choice([0.1, 0.5, 0.5, 0.8, 0.9, 0.9, 0.95, 0.99])
    edge = 2 + 2 * momentum if rule is HEAVY else 1.4 if rule is NESTEROV else 2
    step = edge / steepest * random.choice([*[0.003, 0.03, 0.05, 0.1, 0.2, 0.3] * 3, 0.5, 0.7, 0.85, 0.93, 1.02])
    turns = random.choice([*[8, 12, 20, 35, 35, 50] * 3, 80, 150, 300])
    by = f" * {weight}" if weight else ""
    residual, offset = random.choice(RESIDUALS), _draw(random, OFFSETS)
    is_carried = update == PLAIN[0][1] and random.random() < 0.15
    score = "carried" if is_carried else random.choice([*["X %*% at"] * 8, "rowSums(X * t(at))", "2 * (X %*% (at / 2))"])
    link = f"p = {random.choice(PROBABILITIES)}"
    # A loss may well count rows that add nothing to the gradient.
    loss = f"sum({random.choice(LOSSES)}{random.choice([by] * 14 + ['', ' * m'])}) / n"
    outputs = [_draw(random, OUTPUTS)] * (random.random() < 0.35)
    recording = ""
    if random.random() < 0.3:
        recording = f"loss = {loss}; losses[i, 1] = loss"
        recording += random.choice(["", "", "", "\nif (abs(last - loss) < 1e-4) { go = 0 }\nlast = loss"])
        outputs.append(random.choice(["losses", "losses", "loss", "losses[1, 1] - loss"]))
    elif random.random() < 0.15:
        outputs.append(loss)
    outputs += ["w"] * (not outputs or random.random() < 0.7)
    writes = "\n".join(f'write(as.matrix({output}), "fit{at}")' for at, output in enumerate(outputs))
    return f"""\
{draft.text()}size = {literal(2 * steepest**0.5)}; step = {literal(step)}; b = {momentum}
ridge = {literal(steepest * random.choice([1e-4, 0.01, 0.1]))}
w = matrix(0, rows=d, cols=1); vel = w; total = w; spared = w + 1; spared[d, 1] = 0
{_draw(random, STARTS)}
before = w; carried = X %*% w; losses = matrix(0, rows={turns}, cols=1); last = 9; i = 0; go = 1
while (i < {turns} & go == 1) {{
  i = i + 1; old = w; rate = {random.choice(RATES)}
  at = {point}; z = {score}{offset}; {link}
  g = {random.choice(GRADIENTS).format(r=residual, by=by)}{random.choice(PENALTIES)}
  {recording}
  {update}; total = total + w
  {"carried = carried - rate * (X %*% g)" * is_carried}
  {_draw(random, EVENTS).format(small=random.choice([0.03, 0.01, 1e-3, 1e-6, 1e-13]))}
}}
z = X %*% w{offset}; {link}
{writes}
"""


def random_textbook_descent(seed: int, book: Book) -> str:
    random = Random(f"textbook {seed}")
    draft = Draft(random, book)
    weight = _rows(random, draft)
    by = f" * {weight}" if weight else ""
    step = random.choice([0.03, 0.1, 0.3, 0.6, 1.5]) / (_steepest(draft, weight) + 1)
    turns = random.choice([8, 12, 20, 35, 50, 80, 150])
    residual, score = random.choice(RESIDUALS), _draw(random, SCORES)
    link = f"z = {random.choice(SCORE_CLAMPS)}; p = {random.choice(PROBABILITIES)}; p = {random.choice(CLAMPS)}"
    ahead = random.choice([0, 0, 1])
    outputs = ["w", *random.sample(["c", "rbind(w, as.matrix(c))", "h", _draw(random, OUTPUTS)], random.randrange(2))]
    recording = f"losses[i, 1] = sum({random.choice(LOSSES)}{by}) / n" * (random.random() < 0.3)
    outputs += ["losses"] * bool(recording)
    change, other = random.choice(HELD_OUT) if random.random() < 0.5 else ("", "")
    scoring = f'write(sum({random.choice(LOSSES)}{other}) / n, "{SCORED_OUTPUT}")' * bool(change or other)
    writes = "\n".join(f'write(as.matrix({output}), "fit{at}")' for at, output in enumerate(outputs))
    return f"""\
{draft.text()}size = 1; step = {literal(step)}; b = {random.choice([0, 0, 0.5, 0.8, 0.9])}
w = matrix(0, rows=d, cols=1); vel = w; total = w; losses = matrix(0, rows={turns}, cols=1)
c = {random.choice(["0", "0", "0", "-1", "0.3", "-mean(o)", "-14"])}; drift = 0
for (i in 1:{turns}) {{
  old = w; rate = {random.choice(RATES)}
  at = w{" + b * vel" * ahead}; level = c{" + b * drift" * ahead}
  z = {score.format(w="at", c="level")}; {link}
  g = {random.choice(GRADIENTS).format(r=residual, by=by)}{random.choice(["", " + 0.01 * at"])}
  h = sum({residual}{by}) / n{random.choice(["", "", "", " + 0.01 * level"])}
  {recording}
  {random.choice(PRINTS)}
  vel = b * vel - rate * g; w = w + vel; total = total + w
  drift = b * drift - rate * h; c = c + drift
}}
{change}
z = {score.format(w="w", c="c")}; {link}
{writes}
{scoring}
"""


def random_descent(seed: int, book: Book) -> str:
    """Some come with another script, since a proof must then vouch for that one's outputs too."""
    random = Random(f"descent {seed}")
    parts = [_descent(random, book)]
    if random.random() < 0.08:
        parts.insert(random.randrange(2), random.choice([random_tie, random_script])(seed, book))
    return "".join(parts)
