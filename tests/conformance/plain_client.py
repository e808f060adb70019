"""An output that speaks the plain protocol, and fails over by its cursor just as the protocol page says."""
import itertools
import time
from collections import deque
from pathlib import Path

import xxhash

from .cue import Cue, Progress
from .plan import Output, nanoseconds
from .record import Asked, Gap, Group, Moved, Released, Writer
from .tls import Key
from .wire import GAP_REASONS, MS, SECOND, Fields, Link, Message, Purpose, Type, now, pack, pack_names, pack_str

LIVE_SILENCE = 40 * MS
COMPLETE_SILENCE = 2 * SECOND
FIRST_GROUP_SILENCE = 500 * MS
HEARTBEAT_EVERY = 200 * MS
BLIND_MOVES_APART = SECOND
RETRY_S = 0.002
PATIENCE = 75 * SECOND
READIES_AHEAD = 32
MEMBER = 0


class PlainClient:
    _link: Link

    def __init__(self, folder: Path, output: Output) -> None:
        self._progress = Progress(folder, output.name)
        self._output = output
        self._key = Key.of_run(folder, "output")
        self._cue = Cue(folder)
        self._rows = Writer(folder, output.name)
        self._changes = deque(output.changes)
        self._to_add: set[str] = set()
        self._to_drop: set[str] = set()
        self._cursor = b""
        self._attempt = 0
        self._readies: deque[int] = deque()
        self._frames: list[Released] = []
        self._heard_at = now()
        self._why = "start"
        self._moved_for_blindness_at = 0

    def run(self, nodes: list[str]) -> None:
        self._rows.write(Asked(now(), self._output.cameras, []))
        for node in itertools.cycle(nodes):
            try:
                self._link = Link(node, self._key, LIVE_SILENCE / SECOND).greet(Purpose.WATCH, self._output.name)
                with self._link.stream:
                    self._follow(node)
            except OSError as error:
                self._why = str(error)
                time.sleep(RETRY_S)

    def _follow(self, node: str) -> None:
        self._frames = []
        self._watch()
        asked_at = beat_at = self._link.heard_at = now()
        silence = usual_silence = COMPLETE_SILENCE if self._output.complete else LIVE_SILENCE
        while True:
            checked_at = now()
            for message in self._link.receive(5 * MS):
                if message.kind == Type.WELCOME:
                    self._rows.write(Moved(self._heard_at, asked_at, node, self._why))
                    silence = max(usual_silence, FIRST_GROUP_SILENCE)
                elif self._hear(message):
                    silence = usual_silence
                self._heard_at = self._link.heard_at
            if checked_at - self._link.heard_at > silence:
                raise TimeoutError("silent")
            if checked_at - beat_at > HEARTBEAT_EVERY:
                self._link.send(Type.HEARTBEAT)
                beat_at = checked_at
            self._change_cameras_when_due()

    def _watch(self) -> None:
        output = self._output
        self._attempt += 1
        options = pack("?q?qqq???", output.complete, output.delay, False, nanoseconds(output.rewind_s), 0, PATIENCE,
                       False, False, False)
        self._link.send(
            Type.WATCH, pack("I", self._attempt) + pack_names(output.cameras) + options + pack_str(self._cursor))
        if self._to_add or self._to_drop:
            self._link.send(Type.CHANGE_CAMERAS, pack_names(sorted(self._to_add)) + pack_names(sorted(self._to_drop)))
        self._readies.clear()
        for _ in range(READIES_AHEAD):
            self._ready()

    def _ready(self) -> None:
        self._readies.append(now())
        self._link.send(Type.READY)

    def _change_cameras_when_due(self) -> None:
        if self._changes and now() >= self._cue.time_of(self._changes[0][0]):
            _when, add, drop = self._changes.popleft()
            self._to_add = (self._to_add | set(add)) - set(drop)
            self._to_drop = (self._to_drop | set(drop)) - set(add)
            self._rows.write(Asked(now(), add, drop))
            self._link.send(Type.CHANGE_CAMERAS, pack_names(add) + pack_names(drop))

    def _hear(self, message: Message) -> bool:
        """True at the end of a group."""
        fields = message.fields
        if message.kind == Type.GOODBYE:
            raise ConnectionError(fields.text())
        if message.kind == Type.GROUP_FRAME:
            camera = fields.text()
            if fields.numbers("B") == (MEMBER,):
                self._frames.append(Released(camera, *fields.frame_name(), xxhash.xxh3_64_intdigest(message.payload)))
        if message.kind == Type.GROUP_SEAL:
            self._seal(fields)
        return message.kind == Type.GROUP_SEAL

    def _seal(self, fields: Fields) -> None:
        def gap() -> Gap:
            camera = fields.text()
            run, first, last, reason = fields.numbers("QQQB")
            return Gap(camera, run, first, last, GAP_REASONS[reason])

        attempt, number, instant, _due, era, waited, shelf_life, _sent = fields.numbers("IQqqIqqq")
        gaps = fields.many(gap)
        late, blind, added, dropped = (fields.many(fields.text) for _ in range(4))
        at, frames, self._frames = now(), self._frames, []
        if attempt != self._attempt:
            return
        if blind and at - self._moved_for_blindness_at > BLIND_MOVES_APART:
            self._moved_for_blindness_at = at
            raise ConnectionError("blind")
        if at > self._readies.popleft() + waited + shelf_life and not self._output.complete:
            print(at, "group", number, "is past its shelf life of", shelf_life, flush=True)
            self._watch()
            return
        self._rows.write(Group(at, number, era, instant, frames, gaps, late, added, dropped))
        self._progress.set(instant)
        self._cursor = fields.raw()
        self._to_add -= set(added)
        self._to_drop -= set(dropped)
        self._ready()
