"""Finds out whether another node is quick, while a plain client with one link goes on taking its late groups."""
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor

from .watch_link import WatchLink
from .wire import MS, now

QUICK_WITHIN = 40 * MS
LOOKS_APART = 100 * MS


class Scout:
    def __init__(self, connect: Callable[[str], WatchLink]) -> None:
        self._connect = connect
        self._thread = ThreadPoolExecutor(1)
        self._looking: Future[WatchLink] | None = None
        self._looked_at = 0

    def look(self, next_node: Callable[[], str], usual_welcome: int) -> None:
        if not self._looking and now() - self._looked_at > LOOKS_APART:
            self._looking = self._thread.submit(self._await_welcome, next_node(), now() + usual_welcome + QUICK_WITHIN)

    def forget(self) -> None:
        self._looking = None

    def take_if_quick(self) -> WatchLink | None:
        if not self._looking or not self._looking.done():
            return None
        looked, self._looking, self._looked_at = self._looking, None, now()
        try:
            return looked.result()
        except OSError:
            return None

    def _await_welcome(self, node: str, deadline: int) -> WatchLink:
        link = self._connect(node)
        while now() < deadline:
            list(link.receive(deadline - now()))
            if link.welcomed:
                return link
        raise TimeoutError("not quick")
