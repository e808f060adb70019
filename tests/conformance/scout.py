"""Finds a plain client another node: the first that answers, or, while its groups are only late, one that is quick."""
from collections.abc import Callable
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait

from .watch_link import CONNECT_LIMIT, WatchLink
from .wire import MS, SECOND, now

QUICK_WITHIN = 40 * MS
LOOKS_APART = 100 * MS
SECOND_DIAL_AFTER = 15 * MS
THREADS = 8  # A dial that has lost the race may take its time.


class Scout:
    def __init__(self, connect: Callable[[str], WatchLink]) -> None:
        self._connect = connect
        self._threads = ThreadPoolExecutor(THREADS)
        self._looking: Future[WatchLink] | None = None
        self._looked_at = 0

    def first_to_answer(self, next_node: Callable[[], str]) -> WatchLink:
        def dial() -> Future[WatchLink]:
            return self._threads.submit(self._await_welcome, next_node(), now() + CONNECT_LIMIT)

        first = dial()
        if wait([first], SECOND_DIAL_AFTER / SECOND).done:
            return first.result()
        done, others = wait([first, dial()], return_when=FIRST_COMPLETED)
        return next((dialled for dialled in [*done, *others] if not dialled.exception()), first).result()

    def look(self, next_node: Callable[[], str], usual_welcome: int) -> None:
        if not self._looking and now() - self._looked_at > LOOKS_APART:
            self._looking = self._threads.submit(self._await_welcome, next_node(), now() + usual_welcome + QUICK_WITHIN)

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
