"""Pairs in other styles than those of `pairs`. They were the first unseen set, and one price was corrected on them."""

from .pairs import AT_A_PARTNER, AT_THE_LENDERS, GRAM, RARE, ROWS, Pair, Setting

LOOPS = [{"loops": "step"}, {"planner": "naive"}]

_CONJUGATE_GRADIENT = """r = t(X) %*% y; p = r; w = 0 * r
for (i in 1:$iterations) {
  q = t(X) %*% (X %*% p) + 20 * n * p; a = sum(r ^ 2) / sum(p * q); w = w + a * p
  next_r = r - a * q; p = next_r + sum(next_r ^ 2) / sum(r ^ 2) * p; r = next_r
}"""
_LASSO = """for (i in 1:$iterations) {
  w = w - 1e-4 * t(X) %*% (X %*% w - y) / n; w = sign(w) * max(abs(w) - 1e-7, 0)
}"""
_HEAVY_BALL = """c = removeEmpty(target = read("exposures"), margin = "rows", select = inside); v = 0 * w; total = sum(c)
for (i in 1:$iterations) { v = 0.5 * v + t(X) %*% (c * (X %*% w - y)) / total; w = w - 0.005 * v }"""
_SUBSPACE = """w = matrix(sin(seq(1, 3 * ncol(X)) ^ 2), rows = ncol(X), cols = 3)
for (i in 1:$iterations) { w = w + 0.01 * t(X) %*% (X %*% w) / n; w = w / sqrt(colSums(w ^ 2)) }"""
_CENTRED = """X = X - colMeans(X); y = y - mean(y)
for (i in 1:$iterations) { r = X %*% w - y; loss = sum(r ^ 2) / n; w = w - 0.01 * t(X) %*% r / n }
write(loss, "loss")"""
_COORDINATES = """r = y - X %*% w
for (i in 1:$iterations) { j = 1 + i %% ncol(X); d = sum(X[, j] * r) / sum(X[, j] ^ 2); w[j, 1] = w[j, 1] + d; r = r - d * X[, j] }"""

_BOOSTED = """fit = 0 * y
for (i in 1:$iterations) { w = t(X) %*% (y - fit) / n; s = X %*% w; fit = fit + 0.05 * s / sqrt(1 + s ^ 2) }"""
_SPLIT_VARIABLE = """dual = 0 * y
for (i in 1:$iterations) { r = X %*% w - y; dual = 0.8 * dual + 0.2 * r / (1 + abs(r + dual)); w = w - 0.01 * t(X) %*% (r + dual) / n }"""
_AVERAGED_SCORE = """average = X %*% w
for (i in 1:$iterations) { w = w - 0.01 * t(X) %*% (average / sqrt(1 + average ^ 2) - y) / n; average = 0.7 * average + 0.3 * X %*% w }"""
_OFFSET = """offset = abs(X %*% matrix(cos(seq(1, ncol(X))) / 50, ncol(X), 1)) + abs(X %*% w); Z = X[, 1:6]; w = matrix(0.01, 6, 1)
for (i in 1:$iterations) { r = Z %*% w + offset - y; w = w - 0.01 * t(Z) %*% (r / sqrt(1 + r ^ 2)) / n }"""
_RUNNING_BEST = """w = matrix(cos(seq(1, 6 * ncol(X))) / 50, rows = ncol(X), cols = 6); best = abs(X %*% w)
for (i in 1:$iterations) { w = w - 0.01 * t(X) %*% (best - y) / n; best = 0.5 * best + abs(X %*% w) }"""

_LOGISTIC = "for (i in 1:$iterations) { w = w - 0.05 * (t(X) %*% (sigmoid(X %*% w) - y) / n + 0.01 * w) }"
_POISSON = "for (i in 1:$iterations) { w = w - 0.02 * t(X) %*% (exp(X %*% w / 4) - y) / n }"
_ROBUST = "for (i in 1:$iterations) { r = X %*% w - y; w = w - 0.02 * t(X) %*% (r / sqrt(1 + r ^ 2)) / n }"


def pair(title, loop, columns, iterations, alternatives, target="margins", read=AT_THE_LENDERS) -> Pair:
    args = {"first": columns[0], "last": columns[1], "iterations": iterations, "Y": target}
    title = f"{title}, {columns[1] - columns[0] + 1} columns, {iterations} iterations"
    return Pair(title, f'{read}{loop}\nwrite(w, "w")\n', args, alternatives)


PAIRS = {
    Setting(40, 300): [
        pair("conjugate gradient", _CONJUGATE_GRADIENT, (21, 320), 4, GRAM),
        pair("coordinate descent", _COORDINATES, (101, 124), 24, GRAM),
        pair("logistic", _LOGISTIC, (1, 30), 80, LOOPS, "defaults"),
        pair("boosting", _BOOSTED, (1, 90), 15, ROWS),
    ],
    Setting(150, 100): [
        pair("weighted, with momentum", _HEAVY_BALL, (1, 250), 8, GRAM),
        pair("lasso, rare categories", _LASSO, RARE, 12, GRAM),
        pair("robust regression", _ROBUST, (41, 100), 20, LOOPS),
    ],
    Setting(3, 2000, "256MiB"): [
        pair("subspace iteration", _SUBSPACE, (1, 200), 5, GRAM),
        pair("averaged score", _AVERAGED_SCORE, (1, 48), 35, ROWS),
        pair("logistic", _LOGISTIC, (1, 300), 18, LOOPS, "defaults"),
        pair("offset from a wide model", _OFFSET, (1, 330), 15, ROWS),
    ],
    Setting(20, 30): [
        pair("centred, with its loss", _CENTRED, (1, 340), 14, GRAM),
        pair("lasso", _LASSO, (1, 120), 30, GRAM),
        pair("lasso, rare categories", _LASSO, RARE, 25, GRAM),
    ],
    Setting(2, 500, "8MiB"): [
        pair("split variable", _SPLIT_VARIABLE, (1, 24), 25, ROWS),
        pair("six running scores at a partner", _RUNNING_BEST, (1, 8), 5, ROWS, read=AT_A_PARTNER),
        pair("Poisson", _POISSON, (361, 372), 120, LOOPS, "exposures"),
    ],
    Setting(8, 15, "32MiB"): [
        pair("subspace iteration", _SUBSPACE, (1, 280), 16, GRAM),
        pair("weighted, with momentum", _HEAVY_BALL, (1, 60), 40, GRAM),
        pair("six running scores", _RUNNING_BEST, (1, 40), 14, ROWS),
    ],
}
