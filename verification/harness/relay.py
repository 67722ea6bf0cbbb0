"""The link from one site to a partner, which can be slowed down or broken while the coordinator hears both."""

import json
import socket
import threading
import time
from contextlib import suppress

from .cluster import Cluster


class Relay:
    def __init__(self, port: int):
        self.broken = False
        self.bytes_per_second = float("inf")
        self.bytes_carried = 0
        self.listener = socket.create_server(("127.0.0.1", 0))
        threading.Thread(target=self._serve, args=[port], daemon=True).start()

    def _serve(self, port: int) -> None:
        while self.listener.fileno() >= 0:
            with suppress(OSError):
                caller, _ = self.listener.accept()
                threading.Thread(target=self._connect, args=[caller, port], daemon=True).start()

    def _connect(self, caller: socket.socket, port: int) -> None:
        with suppress(OSError), caller:
            if not self.broken:
                with socket.create_connection(("127.0.0.1", port)) as host:
                    threading.Thread(target=self._copy, args=[host, caller], daemon=True).start()
                    self._copy(caller, host)

    def _copy(self, source: socket.socket, sink: socket.socket) -> None:
        with suppress(OSError):
            while (chunk := source.recv(8192)) and not self.broken:
                sink.sendall(chunk)
                self.bytes_carried += len(chunk)
                time.sleep(len(chunk) / self.bytes_per_second)
        for end in (source, sink):
            with suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)


def interpose(cluster: Cluster, site: str, partner: str) -> Relay:
    """From its next start on, the site dials the partner through this relay."""
    file = cluster.folder / "nodes" / site / "config.json"
    config = json.loads(file.read_text())
    (address,) = (entry for entry in config["partners"] if entry["name"] == partner)
    relay = Relay(address["port"])
    address["port"] = relay.listener.getsockname()[1]
    file.write_text(json.dumps(config))
    return relay
