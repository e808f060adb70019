"""Genlocked cameras that play encoded loops of numbered pictures, so that a busy machine cannot spoil their stamps.

Usage: numbered_loops.py SOCKET START_NS PPM NAME:LOOP:DELAY_MS:HICCUP_MS...
"""
import heapq
import pickle
import subprocess
import sys
import time
from collections.abc import Iterator
from dataclasses import dataclass
from fractions import Fraction
from itertools import count
from pathlib import Path
from typing import NamedTuple

from studio import FFMPEG, FPS, draw_number, raw_now

WIDTH, HEIGHT = 128, 72
LOOP_SECONDS = 8  # a whole number of pictures, of GOPs and of frames of sound
LOOP_FRAMES = LOOP_SECONDS * FPS
MARK = 0x8000  # added to each number, which nothing else in a mix has
TAG_STEP = 0x200  # a kind such as "h264@2" adds twice this too
GOP = 30
HICCUP_EVERY = 100  # pictures
BEEP_AT = 30  # the picture in each second at which a beep begins
TICKS = 48000
SAMPLES = 1024
TUNING = f"keyint={GOP}:min-keyint={GOP}:scenecut=0:b-adapt=0"
ENCODERS = {"h264": f"libx264 -preset veryfast -x264-params {TUNING}:bframes=0",
            "h264-long": f"libx264 -preset veryfast -x264-params {TUNING.replace(str(GOP), str(FPS))}:bframes=0",
            "h264-b": f"libx264 -preset veryfast -x264-params {TUNING}:bframes=3",
            "h264-tff": f"libx264 -preset veryfast -x264-params {TUNING}:bframes=0:tff=1",
            "hevc-b": f"libx265 -preset ultrafast -x265-params {TUNING}:bframes=3:open-gop=0:pools=none:log-level=none"}


class Packet(NamedTuple):
    pts: int
    dts: int
    key: bool
    data: bytes


@dataclass
class HouseSignal:
    """On CLOCK_MONOTONIC, by which switchers tick."""
    start_ns: int
    ppm: float

    def time_of(self, seconds: float) -> int:
        return self.start_ns + round(seconds * 1e9 / (1 + self.ppm * 1e-6))

    def seconds_at(self, time_ns: int) -> float:
        return (time_ns - self.start_ns) * (1 + self.ppm * 1e-6) / 1e9


def encode_pictures(kind: str, file: Path) -> Iterator[Packet]:
    chroma = b"\x80" * (WIDTH * HEIGHT // 2)
    kind, _, tag = kind.partition("@")
    first = MARK + TAG_STEP * int(tag or 0)
    raw = b"".join(draw_number(first + number, WIDTH, HEIGHT).tobytes() + chroma for number in range(LOOP_FRAMES))
    command = f"-v error -f rawvideo -s {WIDTH}x{HEIGHT} -r {FPS} -i - -map 0 -c:v {ENCODERS[kind]} -f tee"
    rows = subprocess.check_output([*FFMPEG, *command.split(), f"[f=framecrc]pipe:|[f=data]{file}"], input=raw)
    gop = FPS if kind.endswith("long") else GOP
    with file.open("rb") as stream:
        for row in (row for row in rows.splitlines() if not row.startswith(b"#")):
            _, dts, pts, _, size = map(int, row.split(b",")[:5])
            yield Packet(pts * TICKS // FPS, dts * TICKS // FPS, pts % gop == 0, stream.read(size))


def encode_beeps() -> Iterator[Packet]:
    tone = f"aevalsrc='0.5*sin(2*PI*1000*t)*between(mod(t,1),{BEEP_AT / FPS},{BEEP_AT / FPS + 0.1})':s={TICKS}"
    adts = subprocess.check_output([*FFMPEG, *f"-v error -f lavfi -i {tone} -t {LOOP_SECONDS + 1} -f adts -".split()])
    for pts in range(-SAMPLES, LOOP_SECONDS * TICKS, SAMPLES):  # the encoder's first frame only primes a decoder
        size = int.from_bytes(adts[3:6], "big") >> 5 & 0x1fff
        if pts >= 0:
            yield Packet(pts, pts, True, adts[:size])
        adts = adts[size:]


def make_loop(folder: Path, kind: str) -> Path:
    file = folder / f"{kind}.loop"
    if not file.exists():
        packets = encode_beeps() if kind == "adts" else encode_pictures(kind, folder / kind)
        file.write_bytes(pickle.dumps([tuple(packet) for packet in packets]))
    return file


def departures(loop: Path, delay: float, first_lap: int, name: str,
               hiccup: float = 0) -> Iterator[tuple[float, str, Packet]]:
    """When each frame leaves its encoder, in the house signal's seconds."""
    packets = pickle.loads(loop.read_bytes())
    leaves = 0.0
    for start in count(first_lap * LOOP_SECONDS * TICKS, LOOP_SECONDS * TICKS):
        for pts, dts, key, data in packets:
            stumbles = (start + pts) * FPS // TICKS % HICCUP_EVERY == 0
            leaves = max(leaves, (start + pts) / TICKS + delay + hiccup * stumbles)
            yield leaves, name, Packet(start + pts, start + dts, key, data)


def raw_minus_monotonic() -> int:
    return min(-time.monotonic_ns() + raw_now() for _ in range(3))


def main(socket: str, house: HouseSignal, plans: list[list[str]]) -> None:
    import framealign

    with framealign.Publisher(socket=socket) as publisher:
        cameras, streams = {}, []
        now = house.seconds_at(time.monotonic_ns())
        for name, loop, delay_ms, hiccup_ms in plans:
            code = Path(loop).name[:4].upper()
            cameras[name] = publisher.open_camera(
                name, Fraction(TICKS, SAMPLES) if code == "ADTS" else FPS, ticks_per_second=TICKS,
                format=int.from_bytes(code.encode(), "little"), genlocked=code != "ADTS",
                pts_is_a_clock=int(hiccup_ms) > 0)
            streams.append(departures(Path(loop), int(delay_ms) / 1e3, int(now / LOOP_SECONDS), name,
                                      int(hiccup_ms) / 1e3))
        for leaves, name, packet in heapq.merge(*streams, key=lambda departure: departure[0]):
            if leaves < now:
                continue
            time.sleep(max(house.time_of(leaves) - time.monotonic_ns(), 0) / 1e9)
            if packet.key:
                cameras[name].anchor(packet.pts, house.time_of(packet.pts / TICKS) + raw_minus_monotonic())
            cameras[name].send(packet.data, packet.pts, packet.dts, key=packet.key)


if __name__ == "__main__":
    main(sys.argv[1], HouseSignal(int(sys.argv[2]), float(sys.argv[3])), [plan.split(":") for plan in sys.argv[4:]])
