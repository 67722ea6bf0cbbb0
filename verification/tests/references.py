"""The models in plain NumPy on the pooled matrix. Where a script converges, a direct method stands in for its loop."""

import numpy as np


def with_ones(x):
    return np.column_stack([x, np.ones(len(x))])


def standardize(x):
    return (x - x.mean(axis=0)) / x.std(axis=0, ddof=1)


def sigmoid(z):
    return 1 / (1 + np.exp(-z))


def log_loss(z, y):
    return np.mean(np.logaddexp(0, z) - y * z)


def ridge(x, y, penalty, weights=None):
    weighted = x if weights is None else x * weights
    return np.linalg.solve(weighted.T @ x + np.eye(x.shape[1]) * penalty, weighted.T @ y)


def pca(x, k):
    values, vectors = np.linalg.eigh(np.cov(x.T))
    return {"components": vectors[:, ::-1][:, :k], "variances": values[::-1][:k]}


def descend(x, y, iterations, step, reg, momentum=0.0, nesterov=False, decay=0.0):
    beta, velocity, losses = np.zeros((x.shape[1], 1)), 0, []
    for i in range(1, iterations + 1):
        point = beta + momentum * velocity if nesterov else beta
        z = x @ point
        losses.append(log_loss(z, y))
        velocity = momentum * velocity - step / (1 + decay * i) * (x.T @ (sigmoid(z) - y) / len(x) + reg * point)
        beta = beta + velocity
    return beta, losses


def line_search(x, y, iterations, reg, first_step=1.0, shrink=0.5, share=0.5):
    def objective(beta):
        return log_loss(x @ beta, y) + reg / 2 * np.sum(beta**2)

    beta = np.zeros((x.shape[1], 1))
    for _ in range(iterations):
        gradient, step, current = x.T @ (sigmoid(x @ beta) - y) / len(x) + reg * beta, first_step, objective(beta)
        while objective(beta - step * gradient) > current - share * step * np.sum(gradient**2):
            step *= shrink
        beta = beta - step * gradient
    return beta


def newton(x, y, reg):
    """The optimum, and the Hessian one step before it."""
    beta = np.zeros((x.shape[1], 1))
    while True:
        p = sigmoid(x @ beta)
        root = x * np.sqrt(p * (1 - p))
        hessian = root.T @ root + reg * np.eye(len(beta))
        update = np.linalg.solve(hessian, x.T @ (y - p) - reg * beta)
        beta = beta + update
        if np.abs(update).max() <= 1e-8:
            return beta, hessian
