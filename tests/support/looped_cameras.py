"""Publishes one GOP of H.264 over and over, which costs far less than an encoder and an `ingest` for each camera.

Usage: looped_cameras.py FILE NAME... The file's pictures must each begin with an access unit delimiter."""
import itertools
import sys
import time
from pathlib import Path

import framealign

FPS = 60
TICKS_PER_FRAME = 1500
H264 = int.from_bytes(b"H264", "little")
DELIMITER = b"\0\0\0\1\x09"


def main(file: Path, names: list[str]) -> None:
    gop = [DELIMITER + picture for picture in file.read_bytes().split(DELIMITER)[1:]]
    with framealign.Publisher() as publisher:
        cameras = [publisher.open_camera(name, FPS, format=H264) for name in names]
        first = framealign.now_ns() * FPS // 10**9
        for number in itertools.count():
            exposure = (first + number) * 10**9 // FPS
            time.sleep(max(exposure - framealign.now_ns(), 0) / 1e9)
            for place, camera in enumerate(cameras, number):
                if number % FPS == 0:
                    camera.anchor(number * TICKS_PER_FRAME, exposure)
                camera.send(gop[place % len(gop)], number * TICKS_PER_FRAME, key=place % len(gop) == 0)


if __name__ == "__main__":
    main(Path(sys.argv[1]), sys.argv[2:])
