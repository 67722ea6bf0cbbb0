"""The pooled batch of journal/0001: the yardstick, and the reference answers.

It runs in a process of its own, because OpenBLAS reads its settings when it is loaded.
"""

import hashlib
import os
import pickle
import subprocess
import sys
import time
from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np

from ...harness.command import ROOT
from ...harness.data import LoanData
from .answers import NO_CAPS, pooled_answers
from .cores import Cores
from .jobs import DENSE_COLUMNS, WINSORISED_DEVIATIONS, Job
from .rows import Rows, Selection
from .usage import machine_seconds

BLOCK_ROWS = (96, 192, 384, 768)
STACK_WIDTHS = (4, 27, 53, 80)
VALID_SHARE = 0.6

# Every pass waits for the slowest core, so other work on the machine slows the batch out of all proportion.
MOST_DISTURBANCE = 0.05

_LARGE_PRODUCT = """
import timeit, numpy
a, b, c = numpy.random.rand(3, 6144, 6144)
print(2 * 6144**3 / min(timeit.repeat(lambda: numpy.matmul(a, b, out=c), number=1, repeat=4)))
"""


@dataclass(frozen=True)
class PooledBatch:
    answers: list[dict[str, np.ndarray]]
    seconds: float
    cores: int
    product_rate: float  # operations a second in a large matrix product
    pass_seconds: dict[int, float]  # of a stacked pass over all rows, by the number of jobs in it
    pass_rate: float  # operations a second in the widest of those
    disturbance: float  # the share of the cores that other processes took meanwhile

    @property
    def valid(self) -> bool:
        return bool(self.pass_rate >= VALID_SHARE * self.product_rate and self.disturbance <= MOST_DISTURBANCE)


def pooled_batch(data: LoanData, jobs: list[Job], reuse: bool) -> PooledBatch:
    """With `reuse`, takes the answers and the time from an earlier run of the same jobs, if there was one."""
    sources = (Path(__file__).with_name(name).read_bytes() for name in ("pooled.py", "answers.py", "rows.py"))
    recipe = repr([(job, job.design.preparation and job.design.preparation.caps) for job in jobs]).encode()
    recipe += b"".join(sources) + data["lender"].tobytes()
    file = data.pooled / f"batch-{hashlib.sha256(recipe).hexdigest()[:16]}.pickle"
    if not (reuse and file.exists()):
        product_rate = float(_python(["-c", _LARGE_PRODUCT], {}))
        book = replace(data, folder=data.folder.resolve())
        single_threaded = {"OPENBLAS_NUM_THREADS": "1", "OMP_NUM_THREADS": "1"}
        measured = _python(["-m", __name__], single_threaded, pickle.dumps((book, jobs)))
        file.write_bytes(pickle.dumps(PooledBatch(product_rate=product_rate, **pickle.loads(measured))))
    return pickle.loads(file.read_bytes())


def _python(args: list, settings: dict, stdin=b"") -> bytes:
    slowing = ("OPENBLAS_CORETYPE", "OPENBLAS_L2_SIZE", "OPENBLAS_NUM_THREADS", "OMP_NUM_THREADS")
    environment = {name: value for name, value in os.environ.items() if name not in slowing} | settings
    command = [sys.executable, *args]
    return subprocess.run(command, input=stdin, stdout=subprocess.PIPE, env=environment, cwd=ROOT, check=True).stdout


def _tune(cores: Cores) -> dict[int, tuple[float, int]]:
    """For each width of stack, the best (seconds, block rows) of a pass over all rows. It is not charged."""
    cores.total(Rows.prepare, None, NO_CAPS, NO_CAPS, np.zeros(0, int))

    def timed(width):
        started = time.perf_counter()
        cores.stacked_pass(np.full((width, DENSE_COLUMNS + 1), 1e-9), 0)
        return time.perf_counter() - started

    def best(width, block_rows):
        cores.total(Rows.stack, [(Selection(), None)] * width, block_rows)
        return min(timed(width) for _ in range(3)), block_rows

    return {width: min(best(width, rows) for rows in BLOCK_ROWS) for width in STACK_WIDTHS}


def _clean(cores: Cores, rows: int) -> None:
    """Once for all the jobs. An imputed cell adds nothing to its column's squares about the mean."""
    present, sums, squares = cores.total(Rows.present_sums)
    means = sums / present
    cores.total(Rows.clean, means, WINSORISED_DEVIATIONS * np.sqrt((squares - present * means**2) / (rows - 1)))


def _foreign_seconds(cores: Cores) -> float:
    return machine_seconds() - cores.total(Rows.cpu_seconds)[0] - time.process_time()


def _run(data: LoanData, jobs: list[Job]) -> dict:
    cores = Cores(data, max(len(jobs), *STACK_WIDTHS))
    tuned = _tune(cores)

    def best_block_rows(stacked: int) -> int:
        return tuned[min(STACK_WIDTHS, key=lambda width: abs(np.log(width / stacked)))][1]

    foreign, started = _foreign_seconds(cores), time.perf_counter()
    if jobs[0].design.cleaned:
        _clean(cores, len(data["loans"]))
    answers = pooled_answers(cores, jobs, best_block_rows)
    seconds = time.perf_counter() - started

    passes, widest = {width: best[0] for width, best in tuned.items()}, max(STACK_WIDTHS)
    return {
        "answers": answers,
        "seconds": seconds,
        "cores": cores.count,
        "disturbance": max(0, _foreign_seconds(cores) - foreign) / (seconds * cores.count),
        "pass_seconds": passes,
        "pass_rate": 4 * len(data["loans"]) * (DENSE_COLUMNS + 1) * widest / passes[widest],
    }


if __name__ == "__main__":
    pickle.dump(_run(*pickle.load(sys.stdin.buffer)), sys.stdout.buffer)
