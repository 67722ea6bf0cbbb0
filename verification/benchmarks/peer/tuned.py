"""Each job as a SystemDS expert would write it: the same algorithm, in the forms that its workers run best.

A column range, a cohort or a standardized X would each be a copy of the data at every worker. So the scripts work on
one stored matrix, the dense columns and a column of ones, through a small matrix T and a 0/1 weight.
"""

import re

from ..burst.jobs import DENSE_COLUMNS, Job, Logistic, Pca, Ridge
from ..burst.scripts import CONVERGED, MOST_CG_ITERATIONS
from .setting import Setting

WIDTH = DENSE_COLUMNS + 1

# A job that takes a few columns at a time needs no room for a copy of X.
STRIPS = [f"{first}:{first + 39}" for first in range(1, DENSE_COLUMNS, 40)]

# SystemDS rewrites nothing across a loop, even an empty one.
BARRIER = "while (FALSE) { }"


def tuned_script(job: Job, setting: Setting) -> str:
    match job:
        case Ridge():
            on_gram = setting.ridge == "gram"
            return _design(job, _gram(job, setting) if on_gram else []) + _ridge(job, on_gram)
        case Pca():
            return _design(job, _gram(job, setting)) + _pca(job)
        case Logistic():
            return _design(job, []) + _logistic(job, setting)


def _weighted(job: Job, rows: str) -> str:
    return f"({rows} * inside)" if job.design.cohort.conditions else rows


def _design(job: Job, gram: list[str]) -> str:
    design, lines = job.design, ['X = read("design")', f"I = diag(matrix(1, rows = {WIDTH}, cols = 1))"]
    if design.cohort.conditions:
        test = re.sub(r"loans\[, (\d+)", lambda m: f"codes[, {int(m[1]) - DENSE_COLUMNS}", design.cohort.dml())
        lines += ['codes = read("codes")', f"inside = {test}", "sums = t(inside) %*% X"]
    else:
        lines.append("sums = colSums(X)")
    lines += [BARRIER, f"n = as.scalar(sums[1, {WIDTH}])", "centre = sums / n", BARRIER]
    if gram:
        lines += [*gram, BARRIER, "scatter = gram - n * (t(centre) %*% centre)", "squares = t(diag(scatter))"]
    elif design.standardized:
        lines += _squares(job)
    lines.append("A = I")
    if design.standardized:
        lines += [f"A[{WIDTH}, ] = -centre", "A = A / sqrt(max(squares, 1) / (n - 1))"]
    parts = [f"A[, {first}:{last}]" for first, last in design.ranges] + [f"I[, {WIDTH}]"] * design.intercept
    lines.append(f"T = cbind({', '.join(parts)})" if len(parts) > 1 else f"T = {parts[0]}")
    return "\n".join(lines)


def _gram(job: Job, setting: Setting) -> list[str]:
    if setting.gram == "whole":
        # With a native BLAS, 3.3.0 leaves the lower triangle of X'X empty.
        upper = "U = upper.tri(target = t(Xc) %*% Xc, diag = TRUE, values = TRUE)"
        return [f"Xc = {_weighted(job, 'X')}", upper, "gram = U + t(U) - diag(diag(U))"]
    lines = ["gram = matrix(0, rows = ncol(X), cols = ncol(X))", f"gram[{WIDTH}, ] = sums"]
    for strip in STRIPS:
        lines += [f"strip = t({_weighted(job, f'X[, {strip}]')})", BARRIER, f"gram[{strip}, ] = strip %*% X", BARRIER]
    return lines


def _squares(job: Job) -> list[str]:
    """Of each column's distances from its mean."""
    if not job.design.cohort.conditions:
        return ["squares = colSums(X ^ 2) - n * centre ^ 2"]
    lines = ["squares = matrix(0, rows = 1, cols = ncol(X))"]
    for strip in STRIPS:
        lines += [f"squares[1, {strip}] = t(inside) %*% (X[, {strip}] ^ 2)", BARRIER]
    return lines + ["squares = squares - n * centre ^ 2"]


def _ridge(job: Ridge, on_gram: bool) -> str:
    """Without X'X, the product in the loop is one fused instruction, and one round trip."""
    scores = "(inside * (X %*% v))" if job.design.cohort.conditions else "(X %*% v)"
    return f"""
y = read("margins")
r = t(t({_weighted(job, "y")}) %*% X %*% T)
beta = matrix(0, rows = ncol(T), cols = 1); p = r; rr = sum(r * r); target = rr * {CONVERGED} ^ 2; i = 0
while (i < {MOST_CG_ITERATIONS} & rr > target) {{
  v = T %*% p
  {BARRIER}
  u = {"gram %*% v" if on_gram else f"t(X) %*% {scores}"}
  {BARRIER}
  q = t(T) %*% u + {job.reg} * n * p
  alpha = rr / sum(p * q); beta = beta + alpha * p; r = r - alpha * q
  previous = rr; rr = sum(r * r); p = r + (rr / previous) * p; i = i + 1
}}
write(beta, "beta")
"""


def _pca(job: Pca) -> str:
    return f"""
[values, vectors] = eigen(t(T) %*% scatter %*% T / (n - 1)); d = ncol(T)
variances = rev(values[(d - {job.k} + 1):d, ]); components = t(rev(t(vectors[, (d - {job.k} + 1):d])))
write(variances, "variances"); write(components, "components")
"""


def _gathered_cohort(job: Logistic, setting: Setting) -> str:
    """The weights come to the coordinator too, where the scores will be."""
    column = job.design.cohort.conditions[0][0]
    return f"""
{BARRIER}
pick = matrix(0, rows = ncol(codes), cols = 1); pick[{column - DENSE_COLUMNS}, 1] = 1
{BARRIER}
code = codes %*% pick
inside = {job.design.cohort.dml().replace(f"loans[, {column}]", "code")}
if (n < {setting.copied_below} * nrow(X)) {{
  X = removeEmpty(target = X, margin = "rows", select = inside)
  inside = matrix(1, rows = nrow(X), cols = 1)
}}"""


def _logistic(job: Logistic, setting: Setting) -> str:
    """X times a vector comes back to the coordinator, which is a leak. X times two columns stays at the workers."""
    gathered = setting.scores == "gathered"
    first_column = f"{BARRIER}\nz = z[, 1]\n{BARRIER}"
    loss = f"losses[i, 1] = (sum({_weighted(job, 'log(1 + exp(z))')}) - sum(observed %*% point)) / n"
    return f"""
y = read("defaults")
observed = t({_weighted(job, "y")}) %*% X %*% T
{_gathered_cohort(job, setting) if gathered and job.design.cohort.conditions else ""}
beta = matrix(0, rows = ncol(T), cols = 1); velocity = beta; losses = matrix(0, rows = {job.iterations}, cols = 1)
for (i in 1:{job.iterations}) {{
  point = beta + {job.momentum * job.nesterov} * velocity
  v = T %*% {"point" if gathered else "cbind(point, point)"}
  {BARRIER}
  z = X %*% v
  {"" if gathered else first_column}
  {loss if job.monitored else ""}
  expected = t({_weighted(job, "(1 / (1 + exp(-z)))")}) %*% X
  {BARRIER}
  gradient = t(expected[1, ] %*% T - observed) / n + {job.reg} * point
  velocity = {job.momentum} * velocity - {job.step} / (1 + {job.decay} * i) * gradient
  beta = beta + velocity
}}
write(beta, "beta")
{'write(losses, "losses")' if job.monitored else ""}
"""
