"""framealign.h, for ctypes."""
import os
import threading
from collections.abc import Callable
from ctypes import (CDLL, POINTER, Structure, c_bool, c_char_p, c_int, c_int64, c_size_t, c_uint8, c_uint16, c_uint32,
                    c_uint64, c_void_p)
from functools import partial
from pathlib import Path
from typing import Any, Self, TypeVar

FA_ERROR = -1
FA_AUTO_DELAY = -1
FA_TO_END_OF_RUN = 2**64 - 1

T = TypeVar("T")
Text = str | os.PathLike[str]


class Error(Exception):
    """The library refused a call, and this says why."""


class SubscriberOptions(Structure):
    _fields_ = [("cameras", POINTER(c_char_p)), ("camera_count", c_size_t), ("name", c_char_p), ("settings", c_char_p),
                ("nodes", c_char_p), ("key_file", c_char_p), ("delay_ns", c_int64), ("rewind_ns", c_int64),
                ("cursor", c_char_p), ("cursor_size", c_size_t), ("complete", c_bool), ("decode_order", c_bool),
                ("instant_picture", c_bool), ("keep_unaligned", c_bool)]


class Frame(Structure):
    _fields_ = [("camera", c_char_p), ("data", c_void_p), ("size", c_size_t), ("run", c_uint64), ("seq", c_uint64),
                ("instant_ns", c_int64), ("tick_ns", c_int64), ("capture_ns", c_int64), ("format", c_uint32),
                ("key", c_bool), ("basis", c_uint8), ("bound_100us", c_uint16)]


class Gap(Structure):
    _fields_ = [("camera", c_char_p), ("run", c_uint64), ("first_seq", c_uint64), ("last_seq", c_uint64),
                ("reason", c_char_p)]


class Frames(Structure):
    _fields_ = [("items", POINTER(Frame)), ("count", c_size_t)]


class Gaps(Structure):
    _fields_ = [("items", POINTER(Gap)), ("count", c_size_t)]


class Names(Structure):
    _fields_ = [("items", POINTER(c_char_p)), ("count", c_size_t)]


class Group(Structure):
    _fields_ = [("number", c_uint64), ("instant_ns", c_int64), ("time_of_day_ns", c_int64), ("frames", Frames),
                ("gaps", Gaps), ("late", Names), ("blind", Names), ("added", Names), ("dropped", Names),
                ("to_decode", Frames), ("unaligned", Frames), ("late_references", Frames)]


class PublisherOptions(Structure):
    _fields_ = [("settings", c_char_p), ("socket", c_char_p)]


class CameraOptions(Structure):
    _fields_ = [("name", c_char_p), ("rate_frames", c_uint32), ("rate_seconds", c_uint32),
                ("ticks_per_second", c_uint32), ("wrap_bits", c_uint32), ("format", c_uint32), ("offset_ns", c_int64),
                ("declared_delay_ns", c_int64)]


# Each function's result, then its parameters.
SIGNATURES: dict[str, list[Any]] = {
    "fa_now": [c_int64],
    "fa_subscribe": [c_void_p, POINTER(SubscriberOptions)],
    "fa_next": [c_int, c_void_p, c_int64, POINTER(POINTER(Group))],
    "fa_last": [c_int, c_void_p, POINTER(POINTER(Group))],
    "fa_add_camera": [c_int, c_void_p, c_char_p],
    "fa_drop_camera": [c_int, c_void_p, c_char_p],
    "fa_take_late_references": [c_int, c_void_p],
    "fa_set_priority": [c_int, c_void_p, c_int],
    "fa_set_patience": [c_int, c_void_p, c_int64],
    "fa_set_importance": [c_int, c_void_p, c_char_p, c_int],
    "fa_cursor": [c_void_p, c_void_p, POINTER(c_size_t)],
    "fa_peek_cursor": [c_void_p, c_void_p, POINTER(c_size_t)],
    "fa_subscriber_problem": [c_char_p, c_void_p],
    "fa_subscriber_free": [None, c_void_p],
    "fa_subscriber_abandon": [None, c_void_p],
    "fa_publish": [c_void_p, POINTER(PublisherOptions)],
    "fa_open_camera_with": [c_int, c_void_p, POINTER(CameraOptions), c_int, c_bool, POINTER(c_uint32)],
    "fa_anchor": [c_int, c_void_p, c_uint32, c_uint64, c_int64],
    "fa_send": [c_int, c_void_p, c_uint32, c_char_p, c_size_t, c_uint64, c_uint64, c_bool],
    "fa_restart_timeline": [c_int, c_void_p, c_uint32],
    "fa_close_camera": [c_int, c_void_p, c_uint32],
    "fa_camera_problem": [c_char_p, c_void_p, c_uint32],
    "fa_finish": [c_int, c_void_p, c_int64],
    "fa_publisher_free": [None, c_void_p],
}


def raise_if_failed(result: Any, _function: Any, _arguments: Any) -> Any:
    if result is None or result == FA_ERROR:
        raise Error(decode(library.fa_error()))
    return result


def load() -> CDLL:
    loaded = CDLL(str(Path(__file__).with_name("libframealign.so")))
    loaded.fa_error.restype = c_char_p
    for name, (result, *parameters) in SIGNATURES.items():
        function = getattr(loaded, name)
        function.restype, function.argtypes = result, parameters
        if result is not None:
            function.errcheck = raise_if_failed
    return loaded


library = load()


def now_ns() -> int:
    """This machine's clock, for anchors."""
    return int(library.fa_now())


def encode(text: Text | None) -> bytes | None:
    if text is None:
        return None
    if "\0" in os.fspath(text):
        raise Error("a name cannot hold control characters")
    return os.fspath(text).encode(errors="surrogateescape")


def decode(text: bytes) -> str:
    return text.decode(errors="surrogateescape")


def to_ns(seconds: float) -> int:
    most = 2**62 / 1e9
    return round(max(-most, min(seconds, most)) * 1e9)


def to_int(number: int) -> int:
    return max(-2**31, min(number, 2**31 - 1))


class Owner:
    """Holds one of the library's handles, until close() or the end of a `with` block."""

    _pointer: int | None = None
    _closed = False
    _uses = 0

    def __init__(self, pointer: int, free: Any) -> None:
        self._pointer, self._free = pointer, free
        self._lock = threading.RLock()

    def _call(self, function: Any, *arguments: Any) -> Any:
        return self._use(partial(function, self._pointer, *arguments))

    def _use(self, work: Callable[[], T]) -> T:
        """Calls release the interpreter's lock, so threads that share a handle take turns here.

        A signal's handler can still get in. If it closes the handle, that is freed only once `work` is over.
        """
        with self._lock:
            self._require_open()
            try:
                self._uses += 1
                return work()
            finally:
                self._uses -= 1
                if self._closed:
                    self.close()

    def _require_open(self) -> None:
        if self._closed:
            raise Error("it is closed")

    def close(self) -> None:
        if self._pointer is not None:
            with self._lock:
                self._closed = True
                if self._uses == 0 and self._pointer is not None:
                    pointer, self._pointer = self._pointer, None
                    self._free(pointer)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_exception: object) -> None:
        self.close()

    def __del__(self) -> None:
        self.close()
