"""The encoding and the link of docs/protocol.md, written from that page alone."""
import os
import select
import socket
import struct
import time
from collections.abc import Callable, Sequence
from enum import IntEnum
from typing import NamedTuple, TypeVar

from .tls import Key, Tls

T = TypeVar("T")

MS = 1_000_000
SECOND = 1_000_000_000
REST_OF_RUN = 2**64 - 1
MAGIC = 0x4E4C4146
VERSION = 1
PEERS_VERSION = 2
ENVELOPE = struct.Struct("<II")
HEADER = struct.Struct("<QQQ8xqq8xQI28x")
MOST_OPEN_LOOKUPS = 16
READ_BYTES = 1 << 20
INSTANCE = int.from_bytes(os.urandom(8), "little")
GAP_REASONS = ("late", "awaiting_keyframe", "unsynced", "slow_output", "agent_overflow", "expired", "source_ended",
               "lost", "shed", "closed", "unavailable", "superseded", "missed")


class Purpose(IntEnum):
    READ = 2
    REPAIR = 3
    WATCH = 4
    CONTROL = 5
    ENCODE = 6


class Type(IntEnum):
    HELLO = 1
    WELCOME = 2
    GOODBYE = 3
    HEARTBEAT = 4
    VIEW = 6
    PUT = 19
    SURVEY = 22
    HOLDINGS = 23
    LOOKUP = 40
    FOUND = 41
    WATCH = 48
    CHANGE_CAMERAS = 49
    GROUP_FRAME = 50
    GROUP_SEAL = 51
    READY = 52
    OPEN_CAMERA = 64
    ANCHOR = 65
    ENCODED_FRAME = 66
    CLOSE_CAMERA = 67
    CAMERA_STATE = 68
    FRAME_TAKEN = 69
    FRAMES_SAVED = 70
    DOUBT = 71


def now() -> int:
    """True time. Every client of a run is on one machine, so there is no reference error."""
    return time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)


class Moment(NamedTuple):
    at: int
    cpu: int  # How long this thread has run.

    @classmethod
    def take(cls) -> "Moment":
        return cls(now(), time.thread_time_ns())


def pack(layout: str, *values: int) -> bytes:
    return struct.pack("<" + layout, *values)


def pack_str(value: str | bytes) -> bytes:
    raw = value.encode() if isinstance(value, str) else value
    return pack("I", len(raw)) + raw


def pack_names(names: Sequence[str]) -> bytes:
    return pack("I", len(names)) + b"".join(map(pack_str, names))


def message(kind: int, body: bytes = b"", payload: bytes = b"") -> bytes:
    return ENVELOPE.pack(kind | len(body) << 8, len(payload)) + body + payload


def hello(purpose: int, name: str, version: int = VERSION) -> bytes:
    return message(Type.HELLO, pack("IHB", MAGIC, version, purpose) + pack_str(name) + pack("Q", INSTANCE))


def hello_as_a_node(name: str) -> bytes:
    """Only framealign's own version may survey a store."""
    return message(Type.HELLO, pack("IHB", MAGIC, PEERS_VERSION, Purpose.REPAIR) + pack_str(name)
                   + pack("QH?", INSTANCE, PEERS_VERSION, False))


class Header(NamedTuple):
    """The fields of a frame's header that are checked."""
    run: int
    position: int
    seq: int
    instant: int
    tick: int
    hash: int
    era: int


class Fields:
    """Reads a body from left to right."""

    def __init__(self, body: bytes) -> None:
        self._body = body
        self._at = 0

    def _take(self, size: int) -> bytes:
        self._at += size
        return self._body[self._at - size:self._at]

    def numbers(self, layout: str) -> tuple[int, ...]:
        return struct.unpack("<" + layout, self._take(struct.calcsize("<" + layout)))

    def flag(self, if_absent: bool) -> bool:
        byte = self._take(1)
        return bool(byte[0]) if byte else if_absent

    def raw(self) -> bytes:
        return self._take(self.numbers("I")[0])

    def text(self) -> str:
        return self.raw().decode()

    def many(self, read: Callable[[], T]) -> list[T]:
        return [read() for _ in range(self.numbers("I")[0])]

    def header(self) -> Header:
        return Header(*HEADER.unpack(self._take(HEADER.size)))


class Message(NamedTuple):
    kind: int
    fields: Fields
    payload: bytes


class Link:
    """To HOST:PORT, or to the path of a local socket. Raises OSError once the peer has gone."""

    def __init__(self, address: str, key: Key | None = None, timeout_s: float = 5) -> None:
        self._unread = bytearray()
        self._tls: Tls | None = None
        dialled_at = now()
        if address.startswith("/"):
            self.stream = socket.socket(socket.AF_UNIX)
            self.stream.connect(address)
        else:
            host, port = address.rsplit(":", 1)
            self.stream = socket.create_connection((host, int(port)), timeout_s)
            self.stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.round_trip = now() - dialled_at
        if key:
            grant = pack("BB", 1, key.role) + key.serial + pack_str(key.name) + pack_names(key.cameras)
            self._tls = Tls(grant, key.secret)
            self._tls.shake_hands(self.stream)
        self.stream.settimeout(None)
        self.heard_at = now()
        self.empty = self.came_after = Moment.take()  # When the socket last held nothing, and did before the last read.

    def greet(self, purpose: Purpose, name: str) -> "Link":
        self.write(hello(purpose, name))
        return self

    def send(self, kind: Type, body: bytes = b"", payload: bytes = b"") -> None:
        self.write(message(kind, body, payload))

    def write(self, data: bytes) -> None:
        self.stream.sendall(self._tls.seal(data) if self._tls else data)

    def receive(self, wait_ns: int) -> list[Message]:
        if not select.select([self.stream], [], [], max(0, wait_ns) / SECOND)[0]:
            return []
        reading = Moment.take()
        chunk = self.stream.recv(READ_BYTES)
        self.came_after = self.empty
        if len(chunk) < READ_BYTES:
            self.empty = reading
        if not chunk:
            raise ConnectionError("closed")
        self.heard_at = now()
        self._unread += self._tls.unseal(chunk) if self._tls else chunk
        return self._whole_messages()

    def _whole_messages(self) -> list[Message]:
        messages = []
        while len(self._unread) >= ENVELOPE.size:
            first, payload_bytes = ENVELOPE.unpack_from(self._unread)
            body_end = ENVELOPE.size + (first >> 8)
            end = body_end + payload_bytes
            if len(self._unread) < end:
                break
            fields = Fields(bytes(self._unread[ENVELOPE.size:body_end]))
            messages.append(Message(first & 0xFF, fields, bytes(self._unread[body_end:end])))
            del self._unread[:end]
        return messages
