"""Reads what sites send inside TLS, by standing where the coordinator listens and holding everyone's keys."""

import asyncio
import json
import socket
import ssl
import threading
from collections import defaultdict
from contextlib import contextmanager
from pathlib import Path

from ...harness.cluster import Cluster, eventually
from .grpc_frames import messages

COORDINATOR = "coordinator-1"


@contextmanager
def tapped(cluster: Cluster):
    """Moves the coordinator to another port. The tap is behind the links, so they still count the sites' own bytes."""
    config_file = node_folder(cluster, COORDINATOR) / "config.json"
    config = json.loads(config_file.read_text())
    with socket.create_server(("127.0.0.1", 0)) as spare:
        tap = Tap(cluster, spare.getsockname()[1])
    config_file.write_text(json.dumps(config | {"site_port": tap.coordinator_port}))
    cluster.kill(COORDINATOR)
    eventually(lambda: _listen(config["site_port"]), 30, "the coordinator to give up its port").close()
    cluster.command("start", COORDINATOR)
    listener = socket.create_server(("127.0.0.1", config["site_port"]))
    thread = threading.Thread(target=asyncio.run, args=[tap.serve(listener)], daemon=True)
    thread.start()
    try:
        eventually(lambda: cluster.is_ready(COORDINATOR), 60, "the sites to come through the tap")
        yield tap
    finally:
        tap.stopping.set()
        thread.join()


class Tap:
    def __init__(self, cluster: Cluster, coordinator_port: int):
        self.coordinator_port = coordinator_port
        self.stopping = threading.Event()
        self._cluster = cluster
        self._streams = defaultdict(list)

    def sent(self, site: str) -> bytes:
        """For searching: the bytes as they came, and again without the frames that might cut a value in two."""
        return b"".join(stream + b"".join(messages(stream)) for stream in self.streams(site))

    def streams(self, site: str) -> list[bytes]:
        """All that the site has sent so far, for each of its connections."""
        return [bytes(stream) for stream in self._streams[site]]

    async def serve(self, listener: socket.socket) -> None:
        server = await asyncio.start_server(
            self._relay, sock=listener, ssl=self._as(COORDINATOR, ssl.PROTOCOL_TLS_SERVER)
        )
        await asyncio.to_thread(self.stopping.wait)
        server.close()

    async def _relay(self, from_site, to_site):
        site = dict(field[0] for field in to_site.get_extra_info("peercert")["subject"])["commonName"]
        stream = bytearray()
        self._streams[site].append(stream)
        try:
            from_coordinator, to_coordinator = await asyncio.open_connection(
                "127.0.0.1", self.coordinator_port, ssl=self._as(site, ssl.PROTOCOL_TLS_CLIENT)
            )
        except OSError:
            to_site.close()
            return
        await asyncio.gather(_copy(from_site, to_coordinator, stream), _copy(from_coordinator, to_site, bytearray()))

    def _as(self, node: str, side) -> ssl.SSLContext:
        keys = node_folder(self._cluster, node) / "keys"
        context = ssl.SSLContext(side)
        context.set_alpn_protocols(["h2"])
        context.check_hostname = False
        context.verify_mode = ssl.CERT_REQUIRED
        context.load_verify_locations(keys / "ca.pem")
        context.load_cert_chain(keys / "cert.pem", keys / "key.pem")
        return context


def node_folder(cluster: Cluster, node: str) -> Path:
    """The node's state, configuration and keys."""
    return Path(cluster.nodes[node]["dir"]).parent


async def _copy(reader, writer, record: bytearray):
    try:
        while data := await reader.read(1 << 16):
            record += data
            writer.write(data)
            await writer.drain()
    except OSError:
        pass
    finally:
        writer.close()


def _listen(port: int) -> socket.socket | None:
    try:
        return socket.create_server(("127.0.0.1", port))
    except OSError:
        return None
