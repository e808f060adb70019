"""An output that speaks the plain protocol, and follows the protocol page's two rules: expiry and resuming."""
import select
import time
from collections import deque
from pathlib import Path

from .cue import NEVER, Cue, Progress
from .lookups import Lookups
from .plan import LOCAL_GATEWAY, TCP_GATEWAYS, Output
from .record import Asked, Moved, Writer
from .tls import Key
from .watch_link import Found, Sealed, WatchLink
from .wire import MS, SECOND, Moment, now

SILENCE = 750 * MS
PAUSE_AFTER_REFUSAL = 50 * MS
TURN = 2 * MS


class PlainClient:
    def __init__(self, folder: Path, output: Output, gateways: list[str]) -> None:
        self._names = dict(zip(gateways, TCP_GATEWAYS if output.remote else [LOCAL_GATEWAY]))
        self._progress = Progress(folder, output.name)
        self._output = output
        self._key = Key.of_run(folder, "output") if output.remote else None
        self._cue = Cue(folder)
        self._rows = Writer(folder, output.name)
        self._gateways = deque(gateways)
        self._lookups = Lookups(self._rows)
        self._changes = deque(output.changes)
        self._to_add: set[str] = set()
        self._to_drop: set[str] = set()
        self._cursor = b""
        self._accepted_at = now()
        self._why = "start"  # What set off the move that is under way.
        self._first_watch_at = NEVER

    def run(self) -> None:
        self._rows.write(Asked(now(), self._output.cameras, []))
        while True:
            try:
                link = WatchLink(self._gateways[0], self._key, self._output)
                self._watch(link)
                self._lookups.start_over()
                while True:
                    self._turn(link)
            except OSError as error:
                self._why = self._why or str(error)
                self._gateways.rotate(-1)
                time.sleep(PAUSE_AFTER_REFUSAL / SECOND)

    def _turn(self, link: WatchLink) -> None:
        checked_at, cpu = Moment.take()
        if not select.select([link], [], [], TURN / SECOND)[0]:
            link.link.empty = Moment(checked_at + TURN, cpu)
            if checked_at - link.link.heard_at > SILENCE:
                raise TimeoutError("silent")
        for answer in link.receive():
            if isinstance(answer, Found):
                self._lookups.hear(answer)
            else:
                self._hand_over(link, answer)
        self._change_cameras_when_due(link)
        self._lookups.ask(link)

    def _watch(self, link: WatchLink) -> None:
        self._first_watch_at = min(self._first_watch_at, now())
        link.watch(self._cursor, self._to_add, self._to_drop, now() - self._first_watch_at)

    def _change_cameras_when_due(self, link: WatchLink) -> None:
        if self._changes and now() >= self._cue.time_of(self._changes[0][0]):
            _when, add, drop = self._changes.popleft()
            self._to_add = (self._to_add | set(add)) - set(drop)
            self._to_drop = (self._to_drop | set(drop)) - set(add)
            self._rows.write(Asked(now(), add, drop))
            link.change_cameras(add, drop)

    def _hand_over(self, link: WatchLink, sealed: Sealed) -> None:
        group, cursor, expires_at, timed = sealed
        at = now()
        if not self._output.complete:
            self._rows.write(timed._replace(at=at, expired=at > expires_at))
        if at > expires_at:
            return self._watch(link)
        if self._why:
            self._rows.write(Moved(self._accepted_at, at, self._names[link.gateway], self._why))
        self._rows.write(group._replace(at=at))
        self._progress.set(group.instant)
        self._cursor, self._accepted_at, self._why = cursor, at, ""
        self._to_add -= set(group.added)
        self._to_drop -= set(group.dropped)
        if self._output.looks_up:
            self._lookups.choose_from(group)
        link.ready()
        if self._output.nap:
            time.sleep(self._output.nap / SECOND)
