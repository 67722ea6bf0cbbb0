"""A link from one site to one coordinator, which a test can spoil."""

import json
import socket
import threading
from contextlib import suppress

from ...harness.cluster import eventually


class Relay:
    """Once `largest` is set, a direction that meets a larger piece carries nothing more. 0 silences the link."""

    def __init__(self, port):
        self.largest = None
        self.listener = socket.create_server(("127.0.0.1", 0))
        threading.Thread(target=self._accept, args=(port,), daemon=True).start()

    def _accept(self, port):
        while True:
            caller, _ = self.listener.accept()
            with suppress(OSError):
                callee = socket.create_connection(("127.0.0.1", port))
                for ends in (caller, callee), (callee, caller):
                    threading.Thread(target=self._carry, args=ends, daemon=True).start()

    def _carry(self, source, sink):
        stuck = False
        with suppress(OSError):
            while piece := source.recv(1 << 16):
                stuck |= self.largest is not None and len(piece) > self.largest
                if not stuck:
                    sink.sendall(piece)
            if not stuck:
                sink.shutdown(socket.SHUT_WR)


def relays_from(cluster, site):
    """Restarts the site behind a relay to each coordinator, and returns those by the coordinators' names."""
    file = cluster.folder / "nodes" / site / "config.json"
    settings = json.loads(file.read_text())
    relays = {}
    for coordinator in settings["coordinators"]:
        relay = relays[coordinator["name"]] = Relay(coordinator["port"])
        coordinator["port"] = relay.listener.getsockname()[1]
    cluster.kill(site)
    file.write_text(json.dumps(settings))
    cluster.command("start", site)
    eventually(lambda: cluster.is_ready(site), 60, f"{site} to restart")
    return relays
