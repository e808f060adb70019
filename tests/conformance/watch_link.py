"""One link of a plain client: it asks a gateway for groups, and puts together what comes back."""
from collections import deque
from collections.abc import Iterator
from typing import NamedTuple

import xxhash

from .cue import NEVER
from .plan import Output, nanoseconds
from .record import Gap, Group, Released, Timed
from .tls import Key
from .wire import (GAP_REASONS, MS, SECOND, Fields, Link, Moment, Purpose, Type, message, now, pack, pack_names,
                   pack_str)

CONNECT_LIMIT = 750 * MS
PATIENCE = 300 * SECOND
READIES_AHEAD = 32
USES = 4


class Sealed(NamedTuple):
    group: Group
    cursor: bytes
    expires_at: int
    timed: Timed


class Found(NamedTuple):
    ticket: int
    hash: int  # 0 if the gateway did not find it.


def watch_body(output: Output, attempt: int, cursor: bytes, waited: int = 0) -> bytes:
    rewind = nanoseconds(output.rewind_s) + (waited if output.complete and not cursor else 0)
    options = pack("?q?qqq???", output.complete, output.delay, output.auto_delay, rewind, 0, PATIENCE,
                   output.decode_order, output.instant_picture, output.keep_unaligned)
    knows_all_reasons = not output.looks_up  # That one client keeps the first form of this message.
    return (pack("I", attempt) + pack_names(output.cameras) + options + pack_str(cursor)
            + pack("?", True) * (knows_all_reasons + output.late_references))


class WatchLink:
    def __init__(self, gateway: str, key: Key | None, output: Output, connect_limit: int = CONNECT_LIMIT) -> None:
        self.gateway = gateway
        self.link = Link(gateway, key, connect_limit / SECOND).greet(Purpose.WATCH, output.name)
        self._welcomed = False
        self._output = output
        self._attempt = 0
        self._sealed_at: int | None = None  # When the gateway sent this attempt's last seal, at the earliest.
        self._readies: deque[int] = deque()
        self._by_use: list[list[Released]] = [[] for _ in range(USES)]

    def fileno(self) -> int:
        return self.link.stream.fileno()

    def watch(self, cursor: bytes, add: set[str], drop: set[str], waited: int = 0) -> None:
        """`waited` is the time since the client's first Watch."""
        self._attempt += 1
        self._sealed_at = None
        self.link.send(Type.WATCH, watch_body(self._output, self._attempt, cursor, waited))
        if add or drop:
            self.change_cameras(sorted(add), sorted(drop))
        self._readies.clear()
        if self._welcomed:
            self.ready(READIES_AHEAD)

    def ready(self, count: int = 1) -> None:
        self._readies += [now()] * count
        self.link.write(message(Type.READY) * count)

    def change_cameras(self, add: list[str], drop: list[str]) -> None:
        self.link.send(Type.CHANGE_CAMERAS, pack_names(add) + pack_names(drop))

    def look_up(self, ticket: int, camera: str, run: int, seq: int) -> None:
        self.link.send(Type.LOOKUP, pack("Q", ticket) + pack_str(camera) + pack("QQ", run, seq))

    def receive(self, wait_ns: int = 0) -> Iterator[Sealed | Found]:
        """Each is read only when the one before has been dealt with, since that may begin another attempt."""
        for kind, fields, payload in self.link.receive(wait_ns):
            if kind == Type.GOODBYE:
                raise ConnectionError(fields.text())
            if kind == Type.WELCOME:
                self._welcomed = True
                self.ready(READIES_AHEAD)
            elif kind == Type.FOUND:
                ticket, held = fields.numbers("Q?")
                yield Found(ticket, xxhash.xxh3_64_intdigest(payload) if held else 0)
            elif kind == Type.GROUP_FRAME:
                self._read_group_frame(fields, payload)
            elif kind == Type.GROUP_SEAL and (sealed := self._seal(fields)):
                yield sealed

    def _read_group_frame(self, fields: Fields, payload: bytes) -> None:
        camera, (use,), header = fields.text(), fields.numbers("B"), fields.header()
        self._by_use[use].append(Released(camera, header.run, header.seq, xxhash.xxh3_64_intdigest(payload),
                                          (header.era, header.instant, header.tick)))

    def _seal(self, fields: Fields) -> Sealed | None:
        def gap() -> Gap:
            camera = fields.text()
            run, first, last, reason = fields.numbers("QQQB")
            return Gap(camera, run, first, last, GAP_REASONS[reason])

        (members, fed, unaligned, references), self._by_use = self._by_use, [[] for _ in range(USES)]
        attempt, number, instant, due, era, waited, shelf_life, sent = fields.numbers("IQqqIqqq")
        if attempt != self._attempt:
            return None
        gaps = fields.many(gap)
        late, blind, added, dropped = (fields.many(fields.text) for _ in range(4))
        cursor, (since_last,) = fields.raw(), fields.numbers("q")
        asked_at, heard_at, came_after = self._readies.popleft(), self.link.heard_at, self.link.came_after
        if self._sealed_at is None:
            self._sealed_at = asked_at + waited
        else:
            self._sealed_at = max(asked_at + waited, self._sealed_at + since_last * 999 // 1000)
        perishable = (members or fed) and not self._output.complete
        return Sealed(
            Group(0, number, era, instant, members, gaps, late, added, dropped, blind, fed, unaligned, references),
            cursor, self._sealed_at + shelf_life if perishable else NEVER,
            Timed(self.gateway, era, due, sent, asked_at, came_after.at, heard_at, Moment.take().cpu - came_after.cpu))
