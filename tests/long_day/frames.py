"""Real H.264 pictures that each say which camera took them and when, and lists of their numbers."""
import re
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

FPS = 60
GOP = 30
FFMPEG = ["ffmpeg", "-nostdin", "-v", "error", "-threads", "1", "-filter_threads", "1"]
START_CODE = b"\0\0\0\1"
DELIMITER = START_CODE + b"\x09\xf0"
LABEL_BYTES = 120
LABEL = re.compile(rb"a long day: (\S+) (\d+)")


def now_s() -> float:
    """A frame's number is the count of frame periods on this clock."""
    return time.clock_gettime(time.CLOCK_MONOTONIC_RAW)


def encode_gop(file: Path) -> None:
    subprocess.check_call([*FFMPEG, "-f", "lavfi", "-i", f"testsrc=s=128x72:r={FPS}", "-frames:v", str(GOP),
                           "-pix_fmt", "yuv420p", "-crf", "32", "-x264-params", f"keyint={GOP}:bframes=0:aud=1",
                           "-bsf:v", "filter_units=remove_types=6", file])


class Pictures:
    def __init__(self, file: Path) -> None:
        self.gop = re.split(START_CODE + b"\x09.", file.read_bytes())[1:]
        self.slices = [picture.rpartition(b"\0\0\1")[2] for picture in self.gop]

    def draw(self, camera: str, number: int) -> bytes:
        label = f"a long day: {camera} {number}".encode().ljust(LABEL_BYTES)
        user_data = START_CODE + bytes([6, 5, LABEL_BYTES]) + label + b"\x80"
        return DELIMITER + user_data + self.gop[number % GOP]

    def number_of(self, camera: str, frame: bytes) -> int | None:
        """None unless it is a whole picture of that camera."""
        label = LABEL.search(frame)
        if label and label[1] == camera.encode() and frame.endswith(self.slices[int(label[2]) % GOP]):
            return int(label[2])
        return None


def append_to(spans: list[list[int]], number: int) -> None:
    """Each span is a first number, and the one after its last."""
    if spans and spans[-1][1] == number:
        spans[-1][1] += 1
    else:
        spans.append([number, number + 1])


def numbers_in(spans: list[list[int]]) -> Iterator[int]:
    return (number for first, end in spans for number in range(first, end))
