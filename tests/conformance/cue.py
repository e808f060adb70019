"""The files by which clients say how far they are, and the runner says when capture starts."""
import mmap
import struct
from pathlib import Path

from .plan import nanoseconds

NEVER = 2**62
NUMBER = struct.Struct("q")


class Progress:
    """A number that is 0 until a client is ready. An output then keeps its latest instant in it."""

    def __init__(self, folder: Path, client: str) -> None:
        with (folder / f"{client}.progress").open("a+b") as file:
            file.truncate(NUMBER.size)
            self._shared = mmap.mmap(file.fileno(), NUMBER.size)

    def set(self, value: int) -> None:
        NUMBER.pack_into(self._shared, 0, value)

    def get(self) -> int:
        return int(NUMBER.unpack_from(self._shared)[0])


class Cue:
    def __init__(self, folder: Path) -> None:
        self._path = folder / "start"
        self._start: int | None = None

    def give(self, start: int) -> None:
        draft = self._path.with_suffix(".draft")
        draft.write_text(str(start))
        draft.rename(self._path)

    def time_of(self, seconds: float) -> int:
        """True time at that many seconds into the capture, or NEVER until the cue is given."""
        if self._start is None and self._path.exists():
            self._start = int(self._path.read_text())
        return NEVER if self._start is None else self._start + nanoseconds(seconds)
