"""Pairs that were written after the prices were fixed, and committed before any was timed. Do not tune the prices on them."""

from .pairs import AT_A_PARTNER, GRAM, RARE, ROWS, Setting
from .styles import LOOPS, pair

_STEEPEST_DESCENT = """b = t(X) %*% y
for (i in 1:$iterations) { g = t(X) %*% (X %*% w) + 30 * n * w - b; w = w - g * sum(g ^ 2) / (sum((X %*% g) ^ 2) + 30 * n * sum(g ^ 2)) }"""
_NESTEROV = """ahead = w
for (i in 1:$iterations) { moved = ahead - 1e-4 * t(X) %*% (X %*% ahead - y) / n; ahead = moved + (i - 1) / (i + 2) * (moved - w); w = moved }"""
_NON_NEGATIVE = """X = cbind(X, matrix(1, n, 1)); w = rbind(w, matrix(0, 1, 1))
for (i in 1:$iterations) { w = max(w + 0.01 * t(X) %*% (y - X %*% w) / n, 0) }"""
_RIDGE_PATH = """penalties = t(10 ^ seq(-2, 1)); w = matrix(0.01, ncol(X), 4)
for (i in 1:$iterations) { w = w - 0.01 * (t(X) %*% (X %*% w - y) / n + w * penalties) }"""
_STANDARDIZED = """X = (X - colMeans(X)) / colSds(X)
for (i in 1:$iterations) { w = w + 0.02 * t(X) %*% (X %*% w) / n; w = w / sqrt(sum(w ^ 2)) }"""

_REWEIGHTED = """w = matrix(0.01, ncol(X), 1); c = 1 + 0 * y
for (i in 1:$iterations) { r = X %*% w - y; c = 0.6 * c + 0.4 / (1 + c * r ^ 2); w = w - 0.01 * t(X) %*% (c * r) / n }"""
_UPDATED_RESIDUAL = """r = y - X %*% w
for (i in 1:$iterations) { d = 0.02 * t(X) %*% (r / (1 + abs(r))) / n; w = w + d; r = r - X %*% d }"""
_TWO_STAGES = """first = X %*% matrix(sin(seq(1, 5 * ncol(X)) ^ 2) / 20, ncol(X), 5); H = first / (1 + abs(first)); w = matrix(0.1, 5, 1)
for (i in 1:$iterations) { r = H %*% w - y; w = w - 0.1 * t(H) %*% (r / (1 + abs(r))) / n }"""
_LAGGED = """w = matrix(0.01, ncol(X), 1); now = abs(X %*% w)
for (i in 1:$iterations) { before = now; now = abs(X %*% w) + abs(X %*% w ^ 2); w = w - 0.01 * t(X) %*% (now + before - y) / n }"""

_RIDGE_LOGIT = """v = 0 * w
for (i in 1:$iterations) { v = 0.6 * v - 0.03 * (t(X) %*% (1 / (1 + exp(-X %*% w)) - y) / n + 0.001 * w); w = w + v }"""
_LOG_COSH = "for (i in 1:$iterations) { w = w - 0.03 * t(X) %*% tanh(X %*% w - y) / n }"
_SIGNED_LOGIT = """s = 2 * y - 1
for (i in 1:$iterations) { w = w + 0.04 * t(X) %*% (s / (1 + exp(s * (X %*% w)))) / n }"""

PAIRS = {
    Setting(60, 600): [
        pair("steepest descent", _STEEPEST_DESCENT, (31, 290), 3, GRAM),
        pair("Nesterov, rare categories", _NESTEROV, RARE, 7, GRAM),
        pair("logistic with momentum", _RIDGE_LOGIT, (1, 45), 50, LOOPS, "defaults"),
        pair("two stages", _TWO_STAGES, (1, 220), 12, ROWS),
    ],
    Setting(200, 200, "128MiB"): [
        pair("non-negative least squares", _NON_NEGATIVE, (1, 350), 2, GRAM),
        pair("ridge path", _RIDGE_PATH, (51, 130), 9, GRAM),
        pair("log cosh", _LOG_COSH, (1, 20), 22, LOOPS),
        pair("reweighted", _REWEIGHTED, (1, 70), 10, ROWS),
    ],
    Setting(2, 5000, "512MiB"): [
        pair("standardized power iteration", _STANDARDIZED, (1, 310), 6, GRAM),
        pair("updated residual", _UPDATED_RESIDUAL, (1, 130), 16, ROWS),
        pair("logistic on signs", _SIGNED_LOGIT, (1, 150), 24, LOOPS, "defaults"),
        pair("non-negative least squares", _NON_NEGATIVE, (201, 240), 4, GRAM),
    ],
    Setting(15, 25): [
        pair("Nesterov", _NESTEROV, (1, 330), 9, GRAM),
        pair("Nesterov, rare categories", _NESTEROV, RARE, 18, GRAM),
        pair("ridge path", _RIDGE_PATH, (1, 160), 12, GRAM),
        pair("steepest descent", _STEEPEST_DESCENT, (1, 100), 8, GRAM),
    ],
    Setting(4, 400, "12MiB"): [
        pair("lagged scores at a partner", _LAGGED, (1, 10), 16, ROWS, read=AT_A_PARTNER),
        pair("reweighted at a partner", _REWEIGHTED, (1, 20), 14, ROWS, read=AT_A_PARTNER),
        pair("two stages", _TWO_STAGES, (1, 8), 30, ROWS),
        pair("log cosh", _LOG_COSH, (101, 116), 60, LOOPS),
    ],
}
