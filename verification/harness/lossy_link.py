"""A link from one site to one coordinator, which can lose large packets, one direction, or everything."""

import json
import math
import socket
import threading
from contextlib import suppress

from .cluster import Cluster

UP, DOWN = "from the site", "to the site"


class LossyLink:
    """A direction of a connection that meets a piece above its limit carries nothing more, as TCP would not."""

    def __init__(self, port: int) -> None:
        self.heal()
        self.listener = socket.create_server(("127.0.0.1", 0))
        threading.Thread(target=self._accept, args=(port,), daemon=True).start()

    def heal(self) -> None:
        """Connections that are stuck stay so."""
        self.largest = {UP: math.inf, DOWN: math.inf}

    def _accept(self, port: int) -> None:
        while True:
            caller, _ = self.listener.accept()
            threading.Thread(target=self._connect, args=(caller, port), daemon=True).start()

    def _connect(self, caller: socket.socket, port: int) -> None:
        with suppress(OSError), caller, socket.create_connection(("127.0.0.1", port)) as callee:
            threading.Thread(target=self._carry, args=(callee, caller, DOWN), daemon=True).start()
            self._carry(caller, callee, UP)

    def _carry(self, source: socket.socket, sink: socket.socket, direction: str) -> None:
        stuck = False
        with suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while piece := source.recv(1 << 16):
                stuck |= len(piece) > self.largest[direction]
                if not stuck:
                    sink.sendall(piece)
        if not stuck:
            with suppress(OSError):
                sink.shutdown(socket.SHUT_WR)


def lossy_links(cluster: Cluster, site: str) -> dict[str, LossyLink]:
    """By the coordinators' names. From its next start on, the site dials through these."""
    file = cluster.folder / "nodes" / site / "config.json"
    settings = json.loads(file.read_text())
    links = {}
    for coordinator in settings["coordinators"]:
        link = links[coordinator["name"]] = LossyLink(coordinator["port"])
        coordinator["port"] = link.listener.getsockname()[1]
    file.write_text(json.dumps(settings))
    return links
