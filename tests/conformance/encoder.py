"""One machine's encoders, speaking the agent's protocol. True capture times travel only inside the payloads."""
import random
import time
from pathlib import Path

import xxhash

from .cue import NEVER, Cue, Progress
from .plan import Camera, Machine, Plan, nanoseconds
from .record import Saved, Sent, Taken, Writer
from .wire import MS, SECOND, Link, Message, Purpose, Type, now, pack, pack_str

TICKS_PER_SECOND = 90_000
ANCHOR_ERROR = 100_000
FORMAT = int.from_bytes(b"CONF", "little")
NO_DECLARED_DELAY = -1
GENLOCKED, FREE_RUNNING = 1, 2
ALIGNED = 1
NOISE = random.Random(0).randbytes(4 << 20)
LONGEST_WAIT = 50 * MS


def decode_order(gop: int, b_frames: int) -> list[tuple[int, bool]]:
    """A closed GOP: each frame's place in capture order, and whether it ends a bundle."""
    order = [(0, True)]
    for first in range(1, gop, b_frames + 1):
        reference = min(first + b_frames, gop - 1)
        bundle = [reference, *range(first, reference)]
        order += [(place, place == bundle[-1]) for place in bundle]
    return order


class Source:
    """One camera and its encoder."""

    def __init__(self, camera: Camera, slot: int, encoders: "Encoders") -> None:
        self.camera = camera
        self.aligned = False
        self.closed = False
        self._slot = slot
        self._encoders = encoders
        self._cue = encoders.cue
        self._random = random.Random(f"{encoders.plan.seed} {encoders.machine.name} {camera.name}")
        self._order = decode_order(camera.gop, camera.b_frames)
        self._restarts_s = sorted(camera.restarts_s)
        self._life = 0

    def open(self) -> None:
        """Starts a timeline, which wraps within the run if it can wrap at all."""
        camera = self.camera
        self._life += 1
        self._opened = camera.exposure_after(now())
        self._first: int | None = None
        self._count = 0
        self._doubted = False
        self._anchor_due = 0
        ticks = self._random.randrange(5 * TICKS_PER_SECOND, 25 * TICKS_PER_SECOND)
        self._origin = ticks if camera.wrap_bits == 64 else -ticks
        declaration = pack("B", GENLOCKED if camera.genlocked else FREE_RUNNING) if camera.declared else b""
        if camera.states_clock:
            declaration = declaration.ljust(1, b"\0") + pack("?QQ??", False, 0, 0, False, True)
        self._send(Type.OPEN_CAMERA, pack_str(camera.name) + pack(
            "IIIIBqq", *camera.rate, FORMAT, TICKS_PER_SECOND, camera.wrap_bits, 0, NO_DECLARED_DELAY) + declaration)

    def step(self) -> int:
        """Does what is due, and returns when to come back."""
        if self.closed:
            return NEVER
        if self._restarts_s and now() >= self._cue.time_of(self._restarts_s[0]):
            del self._restarts_s[0]
            self.open()
        if now() >= self._anchor_due:
            self._anchor()
        if self._first is None:
            if self._cue.time_of(0) == NEVER:
                return self._anchor_due
            self._first = max(self._opened, self.camera.exposure_after(self._cue.time_of(0)))
        if now() >= self._leaves_at(self._first):
            self._emit(self._first)
        return min(self._anchor_due, self._leaves_at(self._first))

    def _send(self, kind: Type, body: bytes = b"", payload: bytes = b"") -> None:
        self._encoders.link.send(kind, pack("I", self._slot) + body, payload)

    def _ticks(self, exposure: int) -> int:
        frames, seconds = self.camera.rate
        ticks = self._origin + (exposure - self._opened) * TICKS_PER_SECOND * seconds // frames
        return ticks % (1 << self.camera.wrap_bits)

    def _anchor(self) -> None:
        exposure = self.camera.exposure_after(now()) - 1
        noise = self._random.randint(-ANCHOR_ERROR, ANCHOR_ERROR)
        stamp = self.camera.exposure(exposure) + nanoseconds(self._encoders.machine.clock_offset_s) + noise
        self._send(Type.ANCHOR, pack("Qqq", self._ticks(exposure), stamp, ANCHOR_ERROR))
        self._anchor_due = now() + SECOND

    def _span_end(self, spans_s: list[tuple[float, float]], time: int) -> int | None:
        for start_s, end_s in spans_s:
            if self._cue.time_of(start_s) <= time < self._cue.time_of(end_s):
                return self._cue.time_of(end_s)
        return None

    def _leaves_at(self, first: int) -> int:
        ready = self.camera.exposure(first + self._count + self.camera.b_frames) + self.camera.buffer
        return self._span_end(self.camera.stalls_s, ready) or ready

    def _payload(self, capture: int, key: bool) -> bytes:
        camera = self.camera
        size = min(len(NOISE), int(camera.mean_megabits(key) * 1e6 / 8 * self._random.uniform(0.3, 1.7)))
        start = self._random.randint(0, len(NOISE) - size)
        label = pack("q", capture) + pack_str(self._encoders.machine.name) + pack_str(camera.name)
        return label + NOISE[start:start + size]

    def _emit(self, first: int) -> None:
        camera = self.camera
        position = self._count % camera.gop
        place, ends_bundle = self._order[position]
        exposure = first + self._count - position + place
        capture = camera.exposure(exposure)
        key = position == 0
        if key:
            self._tell_doubt(self._span_end(camera.doubts_s, capture) is not None)
        payload = self._payload(capture, key)
        digest = xxhash.xxh3_64_intdigest(payload)
        dts = self._ticks(first + self._count - min(camera.b_frames, 1))
        self._send(Type.ENCODED_FRAME, pack("QQQ?Q", digest, self._ticks(exposure), dts, key, digest), payload)
        doubted, at = self._doubted or self._encoders.machine.undeclared, now()
        self._encoders.rows.write(
            Sent(camera.name, digest, self._life, key, capture, at, ends_bundle, doubted, at - self._leaves_at(first)))
        self._count += 1
        if ends_bundle and capture >= self._cue.time_of(self._encoders.plan.duration_s):
            self._send(Type.CLOSE_CAMERA)
            self.closed = True

    def _tell_doubt(self, doubted: bool) -> None:
        if doubted != self._doubted:
            self._send(Type.DOUBT, pack_str("planned doubt" if doubted else ""))
            self._doubted = doubted


class Encoders:
    link: Link

    def __init__(self, folder: Path, plan: Plan, machine: Machine) -> None:
        self.plan = plan
        self.machine = machine
        self.cue = Cue(folder)
        self.rows = Writer(folder, machine.name)
        self._progress = Progress(folder, machine.name)
        self._sources = [Source(camera, slot, self) for slot, camera in enumerate(machine.cameras)]

    def run(self, socket_path: str) -> None:
        while True:
            try:
                self.link = Link(socket_path).greet(Purpose.ENCODE, self.machine.name)
                self._feed()
            except OSError:
                time.sleep(LONGEST_WAIT / SECOND)

    def _feed(self) -> None:
        for source in self._sources:
            if not source.closed:
                source.open()
        while True:
            wake = min(source.step() for source in self._sources)
            for answer in self.link.receive(min(wake - now(), LONGEST_WAIT)):
                self._hear(answer)

    def _hear(self, answer: Message) -> None:
        if answer.kind == Type.FRAME_TAKEN:
            self.rows.write(Taken(*answer.fields.numbers("IQQQQ")[1:], on_air=answer.fields.flag(if_absent=True)))
        elif answer.kind == Type.FRAMES_SAVED:
            slot, run, first, end = answer.fields.numbers("IQQQ")
            self.rows.write(Saved(self._sources[slot].camera.name, run, first, end, now()))
        elif answer.kind == Type.CAMERA_STATE:
            slot, condition = answer.fields.numbers("IB")
            source = self._sources[slot]
            source.aligned = condition == ALIGNED
            print(now(), source.camera.name, condition, answer.fields.text(), flush=True)
            if all(source.aligned for source in self._sources):
                self._progress.set(1)
        elif answer.kind == Type.GOODBYE:
            print(now(), "goodbye:", answer.fields.text(), flush=True)
