"""Each job as a SystemDS expert would write it: the same algorithm, in the forms that its workers run best.

A column range, a cohort or a standardized X would each be a copy of the data at every worker. So the scripts work on
one stored matrix, the dense columns and a column of ones, through a small matrix T and a 0/1 weight.
"""

import re

from ..benchmark.jobs import DENSE_COLUMNS, Job, Logistic, Pca, Ridge
from ..benchmark.scripts import CONVERGED, MOST_CG_ITERATIONS

WIDTH = DENSE_COLUMNS + 1

# SystemDS rewrites nothing across a loop, even an empty one.
BARRIER = "while (FALSE) { }"


def tuned_script(job: Job, gathering: bool) -> str:
    """With `gathering`, each iteration pulls every loan's score to the coordinator: a leak, but fewer round trips."""
    match job:
        case Ridge():
            return _design(job) + _ridge(job)
        case Pca():
            return _design(job) + _pca(job)
        case Logistic():
            return _design(job) + _logistic(job, gathering)


def _weighted(job: Job, rows: str) -> str:
    return f"({rows} * inside)" if job.design.cohort.conditions else rows


def _design(job: Job) -> str:
    design, lines = job.design, ['X = read("design")', f"I = diag(matrix(1, rows = {WIDTH}, cols = 1))"]
    if design.cohort.conditions:
        test = re.sub(r"loans\[, (\d+)", lambda m: f"codes[, {int(m[1]) - DENSE_COLUMNS}", design.cohort.dml())
        lines += ['codes = read("codes")', f"inside = {test}", "sums = t(inside) %*% X"]
    else:
        lines.append("sums = colSums(X)")
    lines += [BARRIER, f"n = as.scalar(sums[1, {WIDTH}])", "centre = sums / n", BARRIER]
    if isinstance(job, Pca):
        lines += [f"Xc = {_weighted(job, 'X')}", "scatter = t(Xc) %*% Xc - n * (t(centre) %*% centre)"]
        lines.append("squares = t(diag(scatter))")
    elif design.standardized:
        total = "t(inside) %*% (X ^ 2)" if design.cohort.conditions else "colSums(X ^ 2)"
        lines.append(f"squares = {total} - n * centre ^ 2")
    lines.append("A = I")
    if design.standardized:
        lines += [f"A[{WIDTH}, ] = -centre", "A = A / sqrt(max(squares, 1) / (n - 1))"]
    parts = [f"A[, {first}:{last}]" for first, last in design.ranges] + [f"I[, {WIDTH}]"] * design.intercept
    lines.append(f"T = cbind({', '.join(parts)})" if len(parts) > 1 else f"T = {parts[0]}")
    return "\n".join(lines)


def _ridge(job: Ridge) -> str:
    """The product in the loop is one fused instruction, and one round trip."""
    product = "(inside * (X %*% v))" if job.design.cohort.conditions else "(X %*% v)"
    return f"""
y = read("margins")
r = t(t({_weighted(job, "y")}) %*% X %*% T)
beta = matrix(0, rows = ncol(T), cols = 1); p = r; rr = sum(r * r); target = rr * {CONVERGED} ^ 2; i = 0
while (i < {MOST_CG_ITERATIONS} & rr > target) {{
  v = T %*% p
  {BARRIER}
  u = t(X) %*% {product}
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


def _logistic(job: Logistic, gathering: bool) -> str:
    """X times a vector comes back to the coordinator, but X times two columns stays."""
    loss = f"losses[i, 1] = (sum({_weighted(job, 'log(1 + exp(z))')}) / ncol(v) - sum(observed %*% point)) / n"
    local_filter = ""
    if gathering and job.design.cohort.conditions:
        column = job.design.cohort.conditions[0][0]
        pick = f"pick = matrix(0, rows = ncol(codes), cols = 1); pick[{column - DENSE_COLUMNS}, 1] = 1"
        test = job.design.cohort.dml().replace(f"loans[, {column}]", "code")
        local_filter = "\n".join([BARRIER, pick, BARRIER, "code = codes %*% pick", f"inside = {test}"])
    return f"""
y = read("defaults")
observed = t({_weighted(job, "y")}) %*% X %*% T
{local_filter}
beta = matrix(0, rows = ncol(T), cols = 1); velocity = beta; losses = matrix(0, rows = {job.iterations}, cols = 1)
for (i in 1:{job.iterations}) {{
  point = beta + {job.momentum * job.nesterov} * velocity
  v = T %*% {"point" if gathering else "cbind(point, point)"}
  {BARRIER}
  z = X %*% v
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
