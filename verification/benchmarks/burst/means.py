"""A short job that is asked again and again during a burst, to show whether it waits behind the long ones."""

import math
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor

from ...harness.cluster import Cluster
from ...harness.error import TOLERANCE

MEAN = ("write(mean(read($X)), $M)", {"X": "margins", "M": "mean"})
SECONDS_APART = 1
MOST_AT_ONCE = 200  # fewer than one analyst may run


class Means:
    """Asks while it is entered, whether or not the earlier ones have ended. A wait counts from the appointed time."""

    def __init__(self, cluster: Cluster, analyst: int, expected: float, timeout: float) -> None:
        self._cluster, self._analyst, self._expected, self._timeout = cluster, analyst, expected, timeout
        self._ended = threading.Event()
        self._asked: list[Future[float]] = []
        self._threads = ThreadPoolExecutor(MOST_AT_ONCE)
        self._asking = threading.Thread(target=self._keep_asking, daemon=True)

    def __enter__(self) -> "Means":
        self._asking.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._ended.set()
        self._asking.join()
        self._threads.shutdown()

    def waits(self) -> list[float]:
        """Infinite for a mean that failed or is wrong."""
        return [math.inf if each.exception() else each.result() for each in self._asked]

    def _keep_asking(self) -> None:
        while not self._ended.wait(SECONDS_APART):
            self._asked.append(self._threads.submit(self._ask, time.monotonic()))

    def _ask(self, began: float) -> float:
        with self._cluster.analyst(self._analyst) as api:
            job = api.wait(api.submit(*MEAN).body["id"], self._timeout)
            wait = time.monotonic() - began
            return wait if math.isclose(api.outputs(job)["mean"].item(), self._expected, rel_tol=TOLERANCE) else math.inf
