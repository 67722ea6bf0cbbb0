"""The pooled matrix spread over the memory of several machines.

Every machine runs the same program on its own run of rows. They exchange nothing but sums, as raw doubles.
"""

import socket

import numpy as np

from ..burst.cores import Cores
from ...harness.cluster import eventually

MEETING_SECONDS = 900


class Machines:
    """Stands in for `Cores`, with each result summed over all machines. The first machine does the adding."""

    def __init__(self, cores: Cores, number: int, count: int, meeting: tuple[str, int]):
        self._cores, self._first = cores, number == 1
        links = (
            _accept(meeting, count - 1)
            if self._first
            else [eventually(lambda: _dial(meeting), MEETING_SECONDS, "machine 1")]
        )
        self._links = [link.makefile("rwb") for link in links]

    def total(self, method, *args) -> np.ndarray:
        return self._total(self._cores.total(method, *args))

    def stacked_pass(self, points: np.ndarray, monitored: int) -> np.ndarray:
        return self._total(self._cores.stacked_pass(points, monitored))

    def _total(self, own: np.ndarray) -> np.ndarray:
        if not self._first:
            self._send(own)
            return self._receive(own)[0]
        total = sum(self._receive(own), own)
        self._send(total)
        return total

    def _send(self, cells: np.ndarray) -> None:
        for link in self._links:
            link.write(cells.tobytes())
            link.flush()

    def _receive(self, like: np.ndarray) -> list[np.ndarray]:
        return [np.frombuffer(link.read(like.nbytes)).reshape(like.shape) for link in self._links]


def _accept(meeting: tuple[str, int], others: int) -> list[socket.socket]:
    with socket.create_server(meeting) as door:
        door.settimeout(MEETING_SECONDS)
        return [_prompt(door.accept()[0]) for _ in range(others)]


def _dial(meeting: tuple[str, int]) -> socket.socket | None:
    try:
        return _prompt(socket.create_connection(meeting))
    except OSError:
        return None


def _prompt(link: socket.socket) -> socket.socket:
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return link
