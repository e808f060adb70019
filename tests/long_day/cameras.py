"""One machine's genlocked cameras, until SIGTERM. Those with "take" in their names open and close all day.

Usage: cameras.py FOLDER MACHINE CAMERA... It leaves the numbers of the frames that it sent in sent-MACHINE.json."""
import json
import random
import signal
import sys
import threading
import time
from pathlib import Path

import framealign

from .frames import FPS, GOP, Pictures, append_to, now_s

H264 = int.from_bytes(b"H264", "little")
TICKS_PER_FRAME = 1500
TAKE_GOPS, BREAK_GOPS = (4, 16), (2, 6)


def main(folder: Path, machine: str, names: list[str]) -> None:
    stopping = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stopping.set())
    pictures, draws = Pictures(folder / "gop.h264"), random.Random(machine)
    sent: dict[str, list[list[int]]] = {name: [] for name in names}
    rolling: dict[str, framealign.Camera] = {}
    number = (int(now_s() * FPS) // GOP + 1) * GOP
    changes_at = dict.fromkeys(names, number)
    with framealign.Publisher() as publisher:
        while not stopping.is_set():
            time.sleep(max(number / FPS - now_s(), 0))
            for name in (name for name in names if changes_at[name] == number):
                if name in rolling:
                    rolling.pop(name).close()
                else:
                    rolling[name] = publisher.open_camera(name, FPS, format=H264, genlocked=True, pts_is_a_clock=True)
                if "take" in name:
                    changes_at[name] += GOP * draws.randint(*(TAKE_GOPS if name in rolling else BREAK_GOPS))
            for name, camera in rolling.items():
                if number % GOP == 0:
                    camera.anchor(number * TICKS_PER_FRAME, number * 10**9 // FPS)
                camera.send(pictures.draw(name, number), number * TICKS_PER_FRAME, key=number % GOP == 0)
                append_to(sent[name], number)
            number += 1
        (folder / f"sent-{machine}.json").write_text(json.dumps(sent))
        publisher.finish(60)


if __name__ == "__main__":
    main(Path(sys.argv[1]), sys.argv[2], sys.argv[3:])
