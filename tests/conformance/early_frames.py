"""A plain client's early frames. Their hashes stand in for their payloads."""
import xxhash

from .record import Trial, Writer
from .wire import Header, pack, pack_str

NO_PAYLOAD = xxhash.xxh3_64_intdigest(b"")
PROMISE = "early frames"


class EarlyFrames:
    """What the client holds, from any link."""

    def __init__(self, rows: Writer | None = None) -> None:
        self._rows = rows
        self._held: dict[tuple[str, int, int], tuple[int, int]] = {}  # The instant and the hash.

    def keep(self, camera: str, header: Header, payload: bytes) -> None:
        digest = xxhash.xxh3_64_intdigest(payload)
        self.require(digest == header.hash, f"an early frame of {camera} that does not match its hash")
        self._held[camera, header.run, header.position] = header.instant, digest

    def hash_of(self, camera: str, header: Header) -> int:
        """For a GroupFrame that came without its payload."""
        return self._held.get((camera, header.run, header.position), (0, NO_PAYLOAD))[1]

    def forget_through(self, instant: int) -> None:
        self._held = {name: frame for name, frame in self._held.items() if frame[0] > instant}

    def cameras(self) -> set[str]:
        return {camera for camera, _run, _position in self._held}

    def listing(self) -> bytes:
        return pack("I", len(self._held)) + b"".join(
            pack_str(camera) + pack("QQQ", run, position, position + 1) for camera, run, position in self._held)

    def require(self, held: bool, otherwise: str) -> None:
        if not held and self._rows:
            self._rows.write(Trial(otherwise, False, PROMISE))
