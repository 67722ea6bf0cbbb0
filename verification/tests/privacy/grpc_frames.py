"""Takes a client's side of an HTTP/2 connection apart, into gRPC messages and whatever else it held."""

from collections import defaultdict

PREFACE = 24
FRAME_HEADER = 9
MESSAGE_HEADER = 5
DATA = 0


def frames(connection: bytes):
    """Each whole frame's type, stream and payload."""
    at = PREFACE
    while (end := at + FRAME_HEADER + int.from_bytes(connection[at : at + 3], "big")) <= len(connection):
        stream = int.from_bytes(connection[at + 5 : at + FRAME_HEADER], "big")
        yield connection[at + 3], stream, connection[at + FRAME_HEADER : end]
        at = end


def messages(connection: bytes):
    streams = defaultdict(bytearray)
    for kind, stream, payload in frames(connection):
        if kind == DATA:
            streams[stream] += payload
    for data in streams.values():
        at = 0
        while (end := at + MESSAGE_HEADER + int.from_bytes(data[at + 1 : at + MESSAGE_HEADER], "big")) <= len(data):
            assert data[at] == 0, "a compressed message would hide a marker"
            yield bytes(data[at + MESSAGE_HEADER : end])
            at = end


def batched(message: bytes):
    """A gRPC message is a batch: protocol buffer field 1, repeated, and nothing else."""
    at = 0
    while at < len(message):
        assert message[at] == 0x0A
        size = shift = 0
        while shift == 0 or message[at] & 0x80:
            at += 1
            size |= (message[at] & 0x7F) << shift
            shift += 7
        yield message[at + 1 : at + 1 + size]
        at += 1 + size
