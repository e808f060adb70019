from ctypes import byref, c_uint32
from fractions import Fraction
from typing import Any

from . import _c
from ._c import decode, encode, library, to_ns

MOST_SECONDS_IN_A_RATE = 1001
GENLOCK = {None: 0, True: 1, False: 2}  # fa_genlock


def exact_rate(fps: float | Fraction) -> Fraction:
    """59.94 stands for 60000/1001. Taken at its word, it would get a beat of its own."""
    if isinstance(fps, float) and not fps.is_integer():
        broadcast = Fraction(round(fps) * 1000, 1001)
        if abs(broadcast - fps) < 0.005:
            return broadcast
    return Fraction(fps).limit_denominator(MOST_SECONDS_IN_A_RATE)


class Publisher(_c.Owner):
    """A link to this machine's agent. It reconnects by itself. Spans of time are in seconds."""

    def __init__(self, *, settings: _c.Text | None = None, socket: _c.Text | None = None) -> None:
        options = _c.PublisherOptions(encode(settings), encode(socket))
        super().__init__(library.fa_publish(options), library.fa_publisher_free)

    def open_camera(self, name: str, fps: float | Fraction = 60, *, ticks_per_second: int = 90000, wrap_bits: int = 64,
                    format: int = 0, offset: float = 0, declared_delay: float = 0,
                    genlocked: bool | None = None, pts_is_a_clock: bool = False) -> "Camera":
        """`genlocked` is True on the house signal, and False if free-running. With None, the cluster guesses.

        `pts_is_a_clock` says that the PTS runs on through a dropped frame, so late frames need not wait."""
        if genlocked not in GENLOCK:
            raise _c.Error("genlocked must be True, False or None")
        rate = exact_rate(fps)
        if not (0 < rate.numerator < 2**32 and 0 < ticks_per_second < 2**32):
            raise _c.Error("fps and ticks_per_second must be above zero, and fit 32 bits")
        options = _c.CameraOptions(encode(name), rate.numerator, rate.denominator, ticks_per_second, wrap_bits, format,
                                   to_ns(offset), to_ns(declared_delay))
        number = c_uint32()
        self._call(library.fa_open_camera_with, options, GENLOCK[genlocked], pts_is_a_clock, byref(number))
        return Camera(self, number.value)

    def finish(self, timeout: float = 10) -> bool:
        """Closes every camera, and waits. True once all is saved, unless frames were lost for want of an agent."""
        return bool(self._call(library.fa_finish, to_ns(timeout)))


class Camera:
    def __init__(self, publisher: Publisher, number: int) -> None:
        self._publisher, self._number = publisher, number

    def anchor(self, ticks: int, time_ns: int) -> None:
        """`time_ns` is now_ns() at the exposure whose PTS is `ticks`. One a second is enough."""
        self._call(library.fa_anchor, ticks, time_ns)

    def send(self, data: bytes | bytearray | memoryview, pts: int, dts: int | None = None, *, key: bool) -> bool:
        """In decode order. False if it cannot be live, for want of an agent or a keyframe."""
        payload = bytes(memoryview(data))
        return bool(self._call(library.fa_send, payload, len(payload), pts, pts if dts is None else dts, key))

    def restart_timeline(self) -> None:
        self._call(library.fa_restart_timeline)

    def close(self) -> None:
        self._call(library.fa_close_camera)

    def problem(self) -> str:
        """Why it is not aligned, or nothing."""
        return decode(self._call(library.fa_camera_problem))

    def _call(self, function: Any, *arguments: Any) -> Any:
        return self._publisher._call(function, self._number, *arguments)
