"""Models of a matrix A and a target y, which a first line of the caller's puts together."""

_CG = """
beta = matrix(0, rows = ncol(A), cols = 1); reg = ifdef($reg, 1.0)
r = t(A) %*% ({weight}y); p = r; rr = sum(r * r); target = rr * 1e-26; i = 0
while (i < 2000 & rr > target) {{
  q = t(A) %*% ({weight}({fitted})) + reg * p
  alpha = rr / sum(p * q); beta = beta + alpha * p; r = r - alpha * q
  previous = rr; rr = sum(r * r); p = r + (rr / previous) * p; i = i + 1
}}
write(beta, "beta")
"""

PCA = """
C = A - colMeans(A)
[values, vectors] = eigen(t(C) %*% C / (nrow(A) - 1))
d = ncol(A)
write(rev(values[(d - 1):d, ]), "variances")
write(t(rev(t(vectors[, (d - 1):d]))), "components")
"""

LOGISTIC = """
b = matrix(0, rows = ncol(A), cols = 1)
for (i in 1:5) { b = b - t(A) %*% (1 / (1 + exp(-A %*% b)) - (y > 0)) / nrow(A) }
write(b, "beta")
"""


def cg(fitted="A %*% p", weighted=False) -> str:
    return _CG.format(fitted=fitted, weight="w * " * weighted)
