"""A plain client's second link, kept idle and replaced when it stops answering."""
import contextlib
import itertools
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor

from .watch_link import WatchLink
from .wire import MS, now

UNANSWERED = 300 * MS
QUICK_WITHIN = 20 * MS
ATTEMPTS_APART = 50 * MS


class Standby:
    def __init__(self, nodes: list[str], connect: Callable[[str], WatchLink]) -> None:
        self._nodes = itertools.cycle(nodes)
        self._connect = connect
        self._dialler = ThreadPoolExecutor(1)  # A dead node must not hold up the picture.
        self._dialling: Future[WatchLink] | None = None
        self._dialled_at = 0
        self._link: WatchLink | None = None

    def take(self) -> WatchLink | None:
        link, self._link = self._link, None
        return link

    def take_if_quick(self, since: int) -> WatchLink | None:
        """Asks for a Heartbeat, until one that was sent since then has been answered quickly."""
        if link := self._link:
            if link.answered_beat_at >= since and link.answer_took <= link.round_trip + QUICK_WITHIN:
                return self.take()
            with contextlib.suppress(OSError):
                link.keep_alive(at_once=True)
        return None

    def keep(self, link: WatchLink) -> None:
        """Takes over a link that has been watching."""
        with contextlib.suppress(OSError):
            link.rest()
            self._link = self._link or link

    def tend(self, in_use: list[str]) -> None:
        try:
            if self._dialling and self._dialling.done():
                dialled, self._dialling = self._dialling, None
                self._link = self._link or dialled.result()
            if self._link:
                self._check(self._link, in_use)
            elif not self._dialling and now() - self._dialled_at > ATTEMPTS_APART:
                self._dialled_at = now()
                self._dialling = self._dialler.submit(
                    self._connect, next(node for node in self._nodes if node not in in_use))
        except OSError:
            self._link = None

    @staticmethod
    def _check(link: WatchLink, in_use: list[str]) -> None:
        link.keep_alive()
        for _void in link.receive():
            pass
        if link.node in in_use or now() - link.link.heard_at > UNANSWERED:
            raise ConnectionError("of no use")
