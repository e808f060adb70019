import atexit
import math
import sys
import threading
import time
from collections.abc import Iterable, Iterator
from ctypes import POINTER, byref, c_char_p, c_size_t, string_at
from typing import Any, Literal, NamedTuple

from . import _c
from ._c import decode, encode, library, to_int, to_ns

LONGEST_WAIT = 0.1  # seconds in the library at a time, so that Ctrl-C is noticed
BASES = ("none", "measured", "declared", "assumed")
UNBOUNDED = 0xFFFF


class Frame(NamedTuple):
    camera: str
    data: bytes
    run: int
    seq: int
    instant_ns: int
    tick_ns: int
    capture_ns: int
    format: int
    key: bool
    basis: str = "none"  # what `capture_ns` rests on: "measured", "declared" or "assumed"
    bound_ns: int | None = None  # the most that `capture_ns` is off, or None if that is over 6 s


class Gap(NamedTuple):
    """These frames will not come. `last_seq` is None for "to the end of the run"."""
    camera: str
    run: int
    first_seq: int
    last_seq: int | None
    reason: str


class Group(NamedTuple):
    """All that is known of one instant, as in framealign.h. It may be kept. One with no frames is a heartbeat."""
    number: int
    instant_ns: int
    time_of_day_ns: int
    frames: list[Frame]
    gaps: list[Gap]
    late: list[str]
    blind: list[str]
    added: list[str]
    dropped: list[str]
    to_decode: list[Frame]
    unaligned: list[Frame]
    late_references: list[Frame] = []


def frames_of(frames: _c.Frames) -> list[Frame]:
    return [Frame(decode(f.camera), string_at(f.data, f.size), f.run, f.seq, f.instant_ns, f.tick_ns, f.capture_ns,
                  f.format, f.key, BASES[f.basis], None if f.bound_100us == UNBOUNDED else f.bound_100us * 100_000)
            for f in frames.items[:frames.count]]


def gaps_of(gaps: _c.Gaps) -> list[Gap]:
    return [Gap(decode(g.camera), g.run, g.first_seq, None if g.last_seq == _c.FA_TO_END_OF_RUN else g.last_seq,
                decode(g.reason)) for g in gaps.items[:gaps.count]]


def names_of(names: _c.Names) -> list[str]:
    return [decode(name) for name in names.items[:names.count]]


def group_of(group: _c.Group) -> Group:
    return Group(group.number, group.instant_ns, group.time_of_day_ns, frames_of(group.frames), gaps_of(group.gaps),
                 names_of(group.late), names_of(group.blind), names_of(group.added), names_of(group.dropped),
                 frames_of(group.to_decode), frames_of(group.unaligned), frames_of(group.late_references))


def joined(unseen: Group | None, last: Group) -> Group:
    """The last group takes in one that the program did not get."""
    if not unseen:
        return last
    return unseen._replace(**{field: getattr(unseen, field) + getattr(last, field)
                              for field in ("frames", "gaps", "dropped", "to_decode", "unaligned",
                                            "late_references")})


class Leaving(threading.local):
    """A group that this thread has claimed, and has yet to return to the program."""
    group: Group | None = None


class Subscriber(_c.Owner):
    """A subscription to some cameras. Iterate over it for their groups. Spans of time are in seconds."""

    _abandon = library.fa_subscriber_abandon
    _fatal_error: object = None  # what is ending the program

    def __init__(self, cameras: Iterable[str] = (), *, name: str | None = None, settings: _c.Text | None = None,
                 nodes: str | None = None, key_file: _c.Text | None = None,
                 delay: float | Literal["auto"] | None = None, rewind: float = 0, cursor: bytes = b"",
                 complete: bool = False, decode_order: bool = False, instant_picture: bool = False,
                 keep_unaligned: bool = False, priority: int = 0, late_references: bool = False) -> None:
        names = [encode(camera) for camera in ([cameras] if isinstance(cameras, str) else cameras)]
        delay_ns = 0 if delay is None else _c.FA_AUTO_DELAY if delay == "auto" else max(to_ns(delay), 1)
        options = _c.SubscriberOptions(
            (c_char_p * len(names))(*names), len(names), encode(name), encode(settings), encode(nodes),
            encode(key_file), delay_ns, to_ns(rewind), cursor, len(cursor), complete,
            decode_order or late_references, instant_picture, keep_unaligned)
        super().__init__(library.fa_subscribe(options), library.fa_subscriber_free)
        # A signal's handler can run, and raise, between the library's giving a group and the program's getting it.
        self._taking = False
        self._has_ended = False
        self._given = POINTER(_c.Group)()  # by the library, and not yet copied
        self._unseen: Group | None = None  # copied, and not yet claimed
        self._leaving = Leaving()
        self._cursor_before = b""
        self.set_priority(priority)
        if late_references:
            self._call(library.fa_take_late_references)

    def __exit__(self, *exception: object) -> None:
        self._end(exception[1])

    def __del__(self) -> None:
        self._end(self._fatal_error)

    def _end(self, cause: object) -> None:
        """One that an error ends says no goodbye, so status misses it."""
        if isinstance(cause, Exception):
            self._free = self._abandon
        self.close()

    def next(self, timeout: float = math.inf) -> Group | None:
        """Sleeps until a group is due. Come back soon: live groups that wait too long become gaps.

        After last() it gives None at once.
        """
        deadline = time.monotonic() + timeout
        while True:
            try:
                group = self._take(library.fa_next, to_ns(min(deadline - time.monotonic(), LONGEST_WAIT)))
            except _c.Error:
                if not self._has_ended:  # a signal's handler may end it at any moment
                    raise
                self._require_open()
                return None
            if group or time.monotonic() >= deadline:
                return group

    def __iter__(self) -> Iterator[Group]:
        return iter(self.next, None)

    def last(self) -> Group | None:
        """Ends the subscription, with a group that names every frame that is still unaccounted for."""
        self._has_ended = True
        return self._take(library.fa_last)

    def add_camera(self, name: str) -> None:
        self._call(library.fa_add_camera, encode(name))

    def drop_camera(self, name: str) -> None:
        self._call(library.fa_drop_camera, encode(name))

    def set_priority(self, priority: int) -> None:
        """On a full node link, live outputs with a higher one go first."""
        self._call(library.fa_set_priority, to_int(priority))

    def set_patience(self, seconds: float) -> None:
        """How long a complete output waits for a machine or a node that makes no progress. It may be math.inf."""
        self._call(library.fa_set_patience, int(max(-1, min(seconds * 1e9, 2**63 - 1))))

    def set_importance(self, name: str, importance: int) -> None:
        """On a link that is too small, the least important cameras are shed first."""
        self._call(library.fa_set_importance, encode(name), to_int(importance))

    def cursor(self) -> bytes:
        """The place just after the last group. A new Subscriber can go on from it.

        From then on, the nodes keep a complete output's frames even while it is away, until last().
        """
        def place() -> bytes:
            latest = self._library_cursor(library.fa_cursor)
            return self._cursor_before if self._given or self._unseen or self._leaving.group else latest
        return self._use(place)

    def problem(self) -> str:
        """Why no node can be used, or nothing."""
        return decode(self._call(library.fa_subscriber_problem))

    def _library_cursor(self, function: Any) -> bytes:
        size = c_size_t()
        return self._use(lambda: string_at(self._call(function, byref(size)), size.value))

    def _take(self, function: Any, *arguments: Any) -> Group | None:
        leaving = self._leaving
        try:
            with self._lock:
                interrupts = self._taking
                if interrupts and function is not library.fa_last:
                    raise _c.Error("a signal's handler cannot take the next group while the program does")
                self._unseen, leaving.group = leaving.group or self._unseen, None
                try:
                    self._taking = True
                    self._use(lambda: self._fetch(function, *arguments))
                finally:
                    self._taking = interrupts
                leaving.group, self._unseen = self._unseen, None
            self._require_open()
        except BaseException:
            self._unseen, leaving.group = leaving.group or self._unseen, None
            raise
        # A handler can run after any call, the lock's release too, so there is none from here to the program.
        group, leaving.group = leaving.group, None
        return group

    def _fetch(self, function: Any, *arguments: Any) -> None:
        self._copy_given()
        if not self._unseen:
            self._cursor_before = self._library_cursor(library.fa_peek_cursor)
        if not self._unseen or function is library.fa_last:
            self._call(function, *arguments, byref(self._given))
            self._copy_given()

    def _copy_given(self) -> None:
        given = self._given
        if given:
            copied, nothing = joined(self._unseen, group_of(given.contents)), POINTER(_c.Group)()
            if self._given is given:  # unless a handler has taken it meanwhile
                self._unseen, self._given = copied, nothing


@atexit.register
def note_fatal_error() -> None:
    """The interpreter forgets it before it deletes what is left."""
    if not hasattr(sys, "ps1"):
        Subscriber._fatal_error = getattr(sys, "last_value", None)
