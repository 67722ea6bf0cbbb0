"""Runs matrix scripts, and fits models, on data that cannot be pooled.

    import larkspur

    consortium = larkspur.connect("run")
    model = larkspur.LogisticRegression(client=consortium)
    model.fit("loans", "defaults", columns=["score", "income"], where="vintage <= 7")
    print(model.summary())
"""

from . import errors
from .catalog import Dataset, Holding
from .client import Client, connect
from .errors import LarkspurError
from .job import Job, Result
from .linear import LogisticRegression, Ridge
from .pca import PCA
from .plan import Plan
from .status import Status

__all__ = [
    "PCA",
    "Client",
    "Dataset",
    "Holding",
    "Job",
    "LarkspurError",
    "LogisticRegression",
    "Plan",
    "Result",
    "Ridge",
    "Status",
    "connect",
    "errors",
]
