"""A relay that keeps a copy of all that passes, as someone on the site's network could."""

import socket
import threading
from contextlib import suppress


class Tap:
    def __init__(self, host: str, real_host: str, ports: list[int]):
        self.streams: list[bytearray] = []
        self._doors = [socket.create_server((host, port)) for port in ports]
        for door, port in zip(self._doors, ports):
            threading.Thread(target=self._accept, args=(door, (real_host, port)), daemon=True).start()

    def close(self) -> None:
        for door in self._doors:
            door.close()

    def _accept(self, door: socket.socket, destination: tuple[str, int]) -> None:
        with suppress(OSError):
            while True:
                caller = door.accept()[0]
                try:
                    callee = socket.create_connection(destination)
                except OSError:
                    caller.close()
                    continue
                for source, sink in ((caller, callee), (callee, caller)):
                    sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    self.streams.append(bytearray())
                    threading.Thread(target=_relay, args=(source, sink, self.streams[-1]), daemon=True).start()


def _relay(source: socket.socket, sink: socket.socket, copy: bytearray) -> None:
    with suppress(OSError):
        while chunk := source.recv(1 << 16):
            copy += chunk
            sink.sendall(chunk)
    with suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)
