"""One link of a plain client: it asks a node for groups, and puts together what comes back."""
from collections import deque
from collections.abc import Iterator
from typing import NamedTuple

import xxhash

from .cue import NEVER
from .early_frames import NO_PAYLOAD, EarlyFrames
from .plan import Output, nanoseconds
from .record import Gap, Group, Released, Timed
from .tls import Key
from .wire import (GAP_REASONS, MS, SECOND, Fields, Link, Moment, Purpose, Type, message, now, pack, pack_names,
                   pack_str)

CONNECT_LIMIT = 200 * MS
LONGEST_USUAL_ROUND_TRIP = 2 * MS
LATELY = 10 * SECOND
HEARTBEAT_EVERY = 100 * MS
PATIENCE = 75 * SECOND
READIES_AHEAD = 32
USES = 3
UP = 0


class Sealed(NamedTuple):
    group: Group
    cursor: bytes
    expires_at: int
    lateness: int
    timed: Timed
    hand_over_at: int = 0


class Found(NamedTuple):
    ticket: int
    hash: int  # 0 if the node did not find it.


def watch_body(output: Output, attempt: int, cursor: bytes, waited: int = 0, held: bytes = b"") -> bytes:
    rewind = nanoseconds(output.rewind_s) + (waited if output.complete and not cursor else 0)
    options = pack("?q?qqq???", output.complete, output.delay, output.auto_delay, rewind, 0, PATIENCE,
                   output.decode_order, output.instant_picture, output.keep_unaligned)
    optional = pack("q", output.lead) if output.lead or output.early_room else b""
    if output.early_room:
        optional += pack("Q", output.early_room) + held
    return pack("I", attempt) + pack_names(output.cameras) + options + pack_str(cursor) + optional


class WatchLink:
    def __init__(self, node: str, key: Key | None, output: Output, early: EarlyFrames,
                 connect_limit: int = CONNECT_LIMIT) -> None:
        self.node = node
        self._dialled_at = now()
        self.link = Link(node, key, connect_limit / SECOND).greet(Purpose.WATCH, output.name)
        self.round_trip = 0 if output.patient else min(self.link.round_trip, LONGEST_USUAL_ROUND_TRIP)
        self.welcome_took = NEVER
        self.answered_beat_at, self.answer_took = 0, NEVER  # Of the latest Heartbeat, which tells only on an idle link.
        self._trips: deque[tuple[int, int]] = deque()  # When, and how long; only those that no later one has beaten.
        self.watched_at = NEVER
        self.away: set[str] = set()  # The nodes that the last View does not list as up.
        self.trickling_since = NEVER
        self._output = output
        self._early = early
        self._attempt = 0
        self._sealed_at: int | None = None  # When the node sent this attempt's last seal, at the earliest.
        self._unpassed: list[tuple[int, int]] = []  # The instant and size of this attempt's early frames.
        self._from_early = 0
        self._beat_at = 0
        self._readies: deque[int] = deque()
        self._by_use: list[list[Released]] = [[] for _ in range(USES)]

    @property
    def welcomed(self) -> bool:
        return self.welcome_took != NEVER

    def fileno(self) -> int:
        return self.link.stream.fileno()

    def watch(self, cursor: bytes, add: set[str], drop: set[str], waited: int = 0) -> None:
        """`waited` is the time since the client's first Watch."""
        self._end_attempt()
        self.link.send(Type.WATCH, watch_body(self._output, self._attempt, cursor, waited, self._early.listing()))
        if add or drop:
            self.change_cameras(sorted(add), sorted(drop))
        self._readies.clear()
        self.ready(READIES_AHEAD)
        self.watched_at = now()
        self.link.heard_at = self.watched_at + self.round_trip
        if self.welcomed:
            self._restart_trickle_timer()

    def rest(self) -> None:
        self._end_attempt()
        self.link.send(Type.REST)

    def _end_attempt(self) -> None:
        self._attempt += 1
        self._sealed_at, self._unpassed = None, []

    def ready(self, count: int = 1) -> None:
        self._readies += [now()] * count
        self.link.write(message(Type.READY) * count)

    def change_cameras(self, add: list[str], drop: list[str]) -> None:
        self.link.send(Type.CHANGE_CAMERAS, pack_names(add) + pack_names(drop))

    def look_up(self, ticket: int, camera: str, run: int, seq: int) -> None:
        self.link.send(Type.LOOKUP, pack("Q", ticket) + pack_str(camera) + pack("QQ", run, seq))

    def keep_alive(self, at_once: bool = False) -> None:
        if now() - self._beat_at > HEARTBEAT_EVERY or (at_once and self.answered_beat_at == self._beat_at):
            self._beat_at = now()
            self.link.send(Type.HEARTBEAT)

    def receive(self, wait_ns: int = 0) -> Iterator[Sealed | Found]:
        """Each is read only when the one before has been dealt with, since that may begin another attempt."""
        for kind, fields, payload in self.link.receive(wait_ns):
            if kind == Type.GOODBYE:
                raise ConnectionError(fields.text())
            if kind in (Type.WELCOME, Type.HEARTBEAT, Type.GROUP_SEAL):
                self._restart_trickle_timer()
            if kind == Type.WELCOME:
                self.welcome_took = self.link.heard_at - self._dialled_at
            elif kind == Type.HEARTBEAT:
                self.answered_beat_at, self.answer_took = self._beat_at, self.link.heard_at - self._beat_at
            elif kind == Type.VIEW:
                self._read_view(fields)
            elif kind == Type.FOUND:
                ticket, held = fields.numbers("Q?")
                yield Found(ticket, xxhash.xxh3_64_intdigest(payload) if held else 0)
            elif kind == Type.GROUP_FRAME:
                self._read_group_frame(fields, payload)
            elif kind == Type.EARLY_FRAME:
                self._read_early_frame(fields, payload)
            elif kind == Type.GROUP_SEAL and (sealed := self._seal(fields)):
                yield sealed

    def _read_group_frame(self, fields: Fields, payload: bytes) -> None:
        camera, (use,), header = fields.text(), fields.numbers("B"), fields.header()
        digest = xxhash.xxh3_64_intdigest(payload) if payload else self._early.hash_of(camera, header)
        self._from_early += not payload and digest != NO_PAYLOAD
        self._by_use[use].append(Released(camera, header.run, header.seq, digest,
                                          (header.era, header.instant, header.tick)))
        self.trickling_since = min(self.trickling_since, self.link.heard_at)

    def _read_early_frame(self, fields: Fields, payload: bytes) -> None:
        camera, header, room = fields.text(), fields.header(), self._output.early_room
        self._early.keep(camera, header, payload)
        self._early.require(room > 0 and not self._output.complete, "an early frame that was not asked for")
        self._early.require(not any(self._by_use), "an early frame inside a group")
        if self._attempt == 1 or self._sealed_at is not None:  # Otherwise it may be the last attempt's.
            self._unpassed.append((header.instant, len(payload)))
            self._early.require(sum(size for _instant, size in self._unpassed) <= room, "more than early_room")

    def _restart_trickle_timer(self) -> None:
        self.trickling_since = NEVER if self._output.patient else self.link.heard_at

    def _beyond_the_least_of_late(self, trip: int) -> int:
        while self._trips and self._trips[-1][1] >= trip:
            self._trips.pop()
        self._trips.append((now(), trip))
        while self._trips[0][0] < now() - LATELY:
            self._trips.popleft()
        return trip - self._trips[0][1]

    def _read_view(self, fields: Fields) -> None:
        fields.numbers("IQQ")  # Era, epoch and version.
        fields.text()  # The conductor.
        members = fields.many(lambda: (fields.text(), fields.text(), *fields.numbers("HB")))
        self.away = {f"{host}:{port}" for _name, host, port, state in members if state != UP}

    def _seal(self, fields: Fields) -> Sealed | None:
        def gap() -> Gap:
            camera = fields.text()
            run, first, last, reason = fields.numbers("QQQB")
            return Gap(camera, run, first, last, GAP_REASONS[reason])

        (members, fed, unaligned), self._by_use = self._by_use, [[] for _ in range(USES)]
        from_early, self._from_early = self._from_early, 0
        attempt, number, instant, due, era, waited, shelf_life, sent = fields.numbers("IQqqIqqq")
        if attempt != self._attempt:
            return None
        gaps = fields.many(gap)
        late, blind, added, dropped = (fields.many(fields.text) for _ in range(4))
        cursor, (since_last,) = fields.raw(), fields.numbers("q")
        self._unpassed = [frame for frame in self._unpassed if frame[0] > instant]
        asked_at, heard_at, came_after = self._readies.popleft(), self.link.heard_at, self.link.came_after
        if self._sealed_at is None or self._output.patient:
            self._sealed_at = asked_at + waited
        else:
            self._sealed_at = max(asked_at + waited, self._sealed_at + since_last * 999 // 1000)
        perishable = (members or fed) and not self._output.complete
        return Sealed(
            Group(0, number, era, instant, members, gaps, late, added, dropped, blind, fed, unaligned, from_early),
            cursor, self._sealed_at + shelf_life if perishable else NEVER,
            self._beyond_the_least_of_late(heard_at - asked_at - waited) + max(0, sent - due),
            Timed(self.node, era, due, sent, asked_at, came_after.at, heard_at, Moment.take().cpu - came_after.cpu))
