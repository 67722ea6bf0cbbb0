"""Short scripts that give a value which is zero but for rounding to a jump, a pole, an edge or a clamp.

The other generators come upon such a value only now and then. One script in four is a control, whose use of the value is
continuous, or whose value is far from zero.
"""

from random import Random

from .books import GRADE, REAL, SEGMENT, WEIGHT, Book

# Each leaves its value in `gap`.
CENTRAL = (
    "gap = sum(w / sum(w)) - 1",
    "gap = mean(w * 7) / mean(w) - 7",
    "gap = mean((y - mean(y)) / sd(y))",
    "gap = cov(y, y) / var(y) - 1",
    "R = cor(cbind(y, 1 - 2 * y)); gap = as.scalar(R[2, 1]) + 1",
    "gap = sd(fee)",
    "gap = sum(fee) / nrow(fee) - min(fee)",
    "b = solve(t(F) %*% F, t(F) %*% (F[, 2] * 3)); gap = as.scalar(b[3, 1])",
    "b = lmDS(X=F, y=y, reg=0); gap = mean(F[, 1] * (F %*% b - y))",
    "G = t(F) %*% F; L = cholesky(G); gap = sum(L ^ 2) / trace(G) - 1",
    "[L, V] = eigen(cor(F)); gap = sum(V[, 1] * V[, 2])",
    "[U, S, V] = svd(t(F) %*% cbind(F[, 1:2], F[, 1] - F[, 2]) / nrow(F)); gap = as.scalar(S[3, 3])",
    'gap = sum(aggregate(target=w, groups=segment, fn="sum", ngroups=3)) / sum(w) - 1',
    "s = cumsum(t(colMeans(F ^ 2))); gap = max(s) / sum(F ^ 2) * nrow(F) - 1",
    "m = mean(w); gap = sin(m) ^ 2 + cos(m) ^ 2 - 1",
)
IN_ROWS = (
    "gap = fee - mean(fee)",
    "gap = log(exp(grade / 7)) * 7 - grade",
    "gap = rowSums(cbind(grade / 10, segment / 10, fee)) - rowSums(cbind(fee, segment / 10, grade / 10))",
    "gap = rowSums(F ^ 2 / rowSums(F ^ 2)) - 1",
    "gap = F %*% solve(t(F) %*% F, t(F) %*% F[, 2]) - F[, 2]",
    "z = (y - mean(y)) / sd(y); gap = (z - mean(z)) / sd(z) - z",
    "gap = w * (sum(w / sum(w)) - 1)",
)
CLEAR = ("gap = mean(w) / 3", "gap = max(grade) - 0.25", "gap = -sd(y) / 50")
CLEAR_IN_ROWS = ("gap = segment / 4 - 0.6", "gap = (grade - mean(grade)) / 9", "gap = w / 4")
DECIDED = (
    "(gap <= 0)",
    "sign(abs(gap))",
    "ceil(gap * gap)",
    "(gap == -2 ^ (-53))",
    "(gap > 1e-16 & gap < 3e-16)",
    "((3 + gap) %% 1)",
    "ifelse(gap, 0, 1)",
    "(gap / abs(gap)) ^ 2",
    "atan(1 / gap) ^ 2",
    "is.nan(gap / gap)",
    "is.infinite(log(abs(gap)))",
    "(acos(1 - gap) < 1)",
    "(0 * sqrt(-gap))",
    "(gap * gap) ^ 0.02",
    "min(1e19 * abs(gap), 1)",
    "max(1e16 * gap, 0.7)",
    "(1 / cosh(1e19 * gap))",
)
CONTINUOUS = ("abs(gap)", "min(gap, 0)", "(abs(gap) > 1e-7)", "round(gap)", "cos(gap)", "(gap * (gap > 0))")
# Around the statement that uses the value. In the last, a loop has made the plan long.
SETTINGS = (
    "{}",
    "{}",
    "for (i in 1:2) {{ {} }}",
    "for (i in 1:6) gap = 3 * gap - 2 * gap\n{}",
    "k = 1; first = gap; for (i in 1:6) {{ k = mean(atan(k + y / 3)); gap = first * k; {} }}",
    "k = 1; for (i in 1:25) k = mean(atan(k + y * k / 3))\n{}\nout = out + k",
)


def random_tie(seed: int, book: Book) -> str:
    random = Random(f"tie {seed}")
    in_rows, is_control = random.random() < 0.4, random.random() < 0.25
    sources, uses = IN_ROWS if in_rows else CENTRAL, DECIDED
    if is_control:
        sources, uses = random.choice([(sources, CONTINUOUS), (CLEAR_IN_ROWS if in_rows else CLEAR, DECIDED)])
    used = f"(3 + {random.choice(uses)})"
    statement = f"out = mean(w * {used})" if in_rows else f"out = {used}"
    return f"""\
features = read("{book.dataset("features")}"); labels = read("{book.dataset("labels")}"); codes = read("{book.dataset("codes")}")
F = features[, 1:3]; y = labels[, {REAL}]; w = labels[, {WEIGHT}]; segment = codes[, {SEGMENT}]; grade = codes[, {GRADE}]
fee = 0 * w + {round(random.uniform(0.1, 9), 2)}
{random.choice(sources)}
{random.choice(SETTINGS).format(statement)}
write(as.matrix(out), "out1")
"""
