"""A plain client's fetches by number: the first frame of each `unsynced` gap, and now and then a released one."""
import itertools
from collections import deque

from .record import Group, LookedUp, Writer
from .watch_link import Found, WatchLink
from .wire import MOST_OPEN_LOOKUPS, now

GROUPS_APART = 50


class Lookups:
    def __init__(self, rows: Writer) -> None:
        self._rows = rows
        self._tickets = itertools.count()
        self._wanted: deque[tuple[str, int, int]] = deque()
        self._open: dict[int, tuple[tuple[str, int, int], int]] = {}

    def choose_from(self, group: Group) -> None:
        self._wanted += [gap[:3] for gap in group.gaps if gap.reason == "unsynced"]
        if group.number % GROUPS_APART == 0:
            self._wanted += [released[:3] for released in group.frames[:1]]

    def ask(self, link: WatchLink) -> None:
        while self._wanted and len(self._open) < MOST_OPEN_LOOKUPS:
            ticket, name = next(self._tickets), self._wanted.popleft()
            self._open[ticket] = name, now()
            link.look_up(ticket, *name)

    def hear(self, found: Found) -> None:
        if found.ticket in self._open:
            name, asked_at = self._open.pop(found.ticket)
            self._rows.write(LookedUp(*name, found.hash, asked_at))

    def start_over(self) -> None:
        """After a move, the open ones are asked again."""
        self._wanted.extendleft(name for name, _asked_at in self._open.values())
        self._open.clear()
