"""An output that speaks the plain protocol, and fails over by its cursor just as the protocol page says."""
import select
import time
from collections import deque
from pathlib import Path

from .cue import NEVER, Cue, Progress
from .early_frames import EarlyFrames
from .lookups import Lookups
from .plan import Output
from .record import Asked, Moved, Timed, Writer
from .scout import Scout
from .standby import Standby
from .tls import Key
from .watch_link import CONNECT_LIMIT, Found, Sealed, WatchLink
from .wire import MS, SECOND, Moment, now

LIVE_SILENCE = 30 * MS
SILENCE_WITH_A_STANDBY = 25 * MS
SILENCE_AFTER_A_FALSE_ALARM = 50 * MS
WARY_FOR = 2 * SECOND
PATIENT_SILENCE = 40 * MS
COMPLETE_SILENCE = SECOND
TRICKLE = 40 * MS
BEHIND = 30 * MS
SETTLING = 400 * MS
OWN_STALL = 15 * MS
SLOWNESS_FORGOTTEN_AFTER = 2 * SECOND
PAUSE_AFTER_REFUSAL = 50 * MS
DRIFT_ONE_IN = 2000
TURN = 2 * MS


class PlainClient:
    """With a lead it also keeps a standby. Without, it opens a second link only to see if that is quicker."""

    def __init__(self, folder: Path, output: Output, nodes: list[str]) -> None:
        self._progress = Progress(folder, output.name)
        self._output = output
        self._key = Key.of_run(folder, "output")
        self._cue = Cue(folder)
        self._rows = Writer(folder, output.name)
        self._nodes = deque(nodes)  # The one that was tried longest ago is first.
        self._standby = Standby(nodes, self._connect) if output.lead else None
        self._scout = Scout(self._connect)
        self._usual_welcome = CONNECT_LIMIT
        self._behind_since = NEVER
        self._quickest = 0, 0, 0
        self._lookups = Lookups(self._rows)
        self._early = EarlyFrames(self._rows)
        self._changes = deque(output.changes)
        self._to_add: set[str] = set()
        self._to_drop: set[str] = set()
        self._links: list[WatchLink] = []  # Two while they race for the next group.
        self._held: deque[Sealed] = deque()
        self._handed_cursor = b""
        self._last_link: WatchLink | None = None
        self._accepted_at = now()
        self._why = "start"  # What set off the move that is under way.
        self._moved_for_blindness = False
        self._first_watch_at = NEVER
        self._back_off, self._slow_at = 1, 0
        self._checked_at = self._stalled_at = self._false_alarm_at = 0

    def run(self) -> None:
        self._rows.write(Asked(now(), self._output.cameras, []))
        while True:
            try:
                self._turn()
            except OSError as error:
                self._why = self._why or str(error)
                self._links.clear()
                if isinstance(error, ConnectionRefusedError):
                    time.sleep(PAUSE_AFTER_REFUSAL / SECOND)

    def _connect(self, node: str) -> WatchLink:
        return WatchLink(node, self._key, self._output, self._early)

    def _turn(self) -> None:
        self._hand_over()
        if not self._links:
            self._move()
        checked_at, cpu = Moment.take()
        wait = min(TURN, max(0, self._held[0].hand_over_at - checked_at)) if self._held else TURN
        readable = select.select(self._links, [], [], wait / SECOND)[0]
        for link in self._links:
            if link not in readable:
                link.link.empty = Moment(checked_at + wait, cpu)
        if now() - self._checked_at > OWN_STALL:
            self._stalled_at = now()
        self._checked_at = now()
        for link in readable:
            if link in self._links:
                self._hear(link)
        if self._links:
            self._move_if_unheard(checked_at)
            self._move_if_behind()
            self._change_cameras_when_due()
            for link in self._links:
                link.keep_alive()
            self._lookups.ask(self._links[0])
        if self._standby:
            self._standby.tend([link.node for link in self._links])

    def _move(self) -> None:
        link = self._standby and self._standby.take()
        if self._output.patient:
            link = self._connect(self._next_node())
        self._start_on(link or self._scout.first_to_answer(self._next_node))

    def _next_node(self) -> str:
        """A node that was away is passed over only once, since the View grows stale."""
        away = self._last_link.away if self._last_link else set()
        while True:
            self._nodes.rotate(-1)
            if self._nodes[-1] not in away:
                return self._nodes[-1]
            away.remove(self._nodes[-1])

    def _start_on(self, link: WatchLink) -> None:
        self._behind_since = NEVER
        self._scout.forget()
        self._links.append(link)
        self._watch(link)

    def _watch(self, link: WatchLink) -> None:
        self._first_watch_at = min(self._first_watch_at, now())
        held = [sealed.group for sealed in self._held]
        link.watch(self._held[-1].cursor if held else self._handed_cursor,
                   self._to_add.difference(*(group.added for group in held)),
                   self._to_drop.difference(*(group.dropped for group in held)), now() - self._first_watch_at)
        self._lookups.start_over()

    def _move_if_unheard(self, checked_at: int) -> None:
        newest = self._links[-1]
        silence = checked_at - newest.link.heard_at
        live_limit = PATIENT_SILENCE if self._standby or self._output.patient else LIVE_SILENCE
        limit = COMPLETE_SILENCE if self._output.complete else live_limit
        race_after = SILENCE_WITH_A_STANDBY
        if checked_at - self._false_alarm_at < WARY_FOR:
            race_after, limit = SILENCE_AFTER_A_FALSE_ALARM, limit + SILENCE_AFTER_A_FALSE_ALARM - race_after
        if silence > (limit if newest.welcomed else CONNECT_LIMIT):
            raise TimeoutError("silent")
        if self._is_too_slow(checked_at - newest.trickling_since, TRICKLE):
            self._back_off_further()
            raise TimeoutError("a trickle")
        if silence > race_after:
            self._race("silent")

    def _note_lateness(self, link: WatchLink, sealed: Sealed) -> None:
        heard_at = link.link.heard_at
        if self._output.patient or self._output.nap or heard_at - max(link.watched_at, self._stalled_at) < SETTLING:
            return
        self._behind_since = min(self._behind_since, now()) if self._is_too_slow(sealed.lateness, BEHIND) else NEVER

    def _move_if_behind(self) -> None:
        if self._behind_since == NEVER or len(self._links) > 1:
            self._scout.take_if_quick()  # It is no longer needed.
            return
        if not self._standby:
            self._scout.look(self._another_node, self._usual_welcome)
        if link := self._standby.take_if_quick(self._behind_since) if self._standby else self._scout.take_if_quick():
            slow, self._why = self._links.pop(), "behind"
            if self._standby:
                self._standby.keep(slow)
            self._back_off_further()
            self._start_on(link)

    def _another_node(self) -> str:
        node = self._next_node()
        return self._next_node() if node == self._links[0].node else node

    def _is_too_slow(self, wait: int, limit: int) -> bool:
        """The cause may be this client's own link, so each try doubles the limit for a while."""
        if now() - self._slow_at > SLOWNESS_FORGOTTEN_AFTER:
            self._back_off = 1
        return not self._output.complete and wait > limit * self._back_off

    def _back_off_further(self) -> None:
        self._back_off, self._slow_at = 2 * self._back_off, now()

    def _race(self, why: str) -> None:
        if len(self._links) == 1 and self._standby and (link := self._standby.take()):
            self._why = why
            self._start_on(link)

    def _change_cameras_when_due(self) -> None:
        if self._changes and now() >= self._cue.time_of(self._changes[0][0]):
            _when, add, drop = self._changes.popleft()
            self._to_add = (self._to_add | set(add)) - set(drop)
            self._to_drop = (self._to_drop | set(drop)) - set(add)
            self._rows.write(Asked(now(), add, drop))
            for link in self._links:
                link.change_cameras(add, drop)

    def _hear(self, link: WatchLink) -> None:
        try:
            latest = None
            for answer in link.receive():
                if isinstance(answer, Found):
                    self._lookups.hear(answer)
                else:
                    self._accept(link, latest := answer)
            if latest:
                self._note_lateness(link, latest)
        except OSError as error:
            self._why = self._why or str(error)
            self._links = [other for other in self._links if other is not link]

    def _accept(self, link: WatchLink, sealed: Sealed) -> None:
        if sealed.group.blind and not self._moved_for_blindness:
            self._moved_for_blindness = True
            raise ConnectionError("blind")
        self._moved_for_blindness = bool(sealed.group.blind)
        if len(self._links) > 1 and link is self._last_link:
            self._false_alarm_at = now()
        for other in self._links:
            if other is not link and self._standby:
                self._standby.keep(other)
        self._links = [link]
        if link is not self._last_link:
            self._rows.write(Moved(self._accepted_at, now(), link.node, self._why))
            self._usual_welcome = min(self._usual_welcome, link.welcome_took)
            self._nodes.remove(link.node)
            self._nodes.append(link.node)
        self._last_link, self._accepted_at, self._why = link, now(), ""
        self._held.append(sealed._replace(hand_over_at=self._when_due(sealed.timed)) if self._output.lead else sealed)
        self._early.forget_through(sealed.group.instant)
        link.ready()
        self._hand_over()

    def _when_due(self, timed: Timed) -> int:
        """By the quickest seal of this era, whose word counts for less as the clocks may drift."""
        era, at, least = self._quickest
        trip = timed.read_at - timed.sent
        least = min(trip, least + (timed.read_at - at) // DRIFT_ONE_IN) if era == timed.era else trip
        self._quickest = timed.era, timed.read_at, least
        return timed.due + least

    def _hand_over(self) -> None:
        while self._held and (at := now()) >= self._held[0].hand_over_at:
            group, cursor, expires_at, _lateness, timed, _hand_over_at = self._held.popleft()
            if not self._output.complete:
                self._rows.write(timed._replace(at=at, expired=at > expires_at))
            if at > expires_at:
                self._held.clear()
                for link in self._links:
                    self._watch(link)
                return
            self._rows.write(group._replace(at=at))
            self._progress.set(group.instant)
            self._handed_cursor = cursor
            self._to_add -= set(group.added)
            self._to_drop -= set(group.dropped)
            if self._output.looks_up:
                self._lookups.choose_from(group)
            if self._output.nap:
                time.sleep(self._output.nap / SECOND)
