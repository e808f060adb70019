"""A live or a complete output, which checks each frame until SIGTERM. A complete one goes on where it was killed.

Usage: viewer.py FOLDER live|complete CAMERA... It keeps what it has got in live.json or complete.json."""
import json
import signal
import sys
import threading
import time
from pathlib import Path
from typing import Any

import framealign

from .frames import Pictures, append_to

SAVE_EVERY_S = 5


def note(group: framealign.Group, pictures: Pictures, seen: dict[str, Any]) -> None:
    numbers = [pictures.number_of(frame.camera, frame.data) for frame in group.frames]
    for frame, number in zip(group.frames, numbers):
        if number is not None:
            append_to(seen["frames"][frame.camera], number)
    for gap in group.gaps:
        seen["gaps"][gap.reason] = seen["gaps"].get(gap.reason, 0) + 1
    if numbers:
        if numbers[0] is None or len(set(numbers)) > 1 or numbers[0] <= seen["latest"]:
            seen["wrong_groups"].append([seen["latest"], numbers])
        seen["latest"] = numbers[0] or seen["latest"]


def main(folder: Path, kind: str, names: list[str]) -> None:
    stopping = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stopping.set())
    pictures, file, complete = Pictures(folder / "gop.h264"), folder / f"{kind}.json", kind == "complete"
    seen = (json.loads(file.read_text()) if file.exists() else
            {"cursor": "", "latest": 0, "frames": {name: [] for name in names}, "gaps": {}, "wrong_groups": []})

    def save() -> None:
        file.with_suffix(".new").write_text(json.dumps(seen))
        file.with_suffix(".new").replace(file)

    with framealign.Subscriber(names, name=kind, complete=complete, cursor=bytes.fromhex(seen["cursor"])) as output:
        saved_at = 0.0
        while not stopping.is_set():
            if group := output.next(0.1):
                note(group, pictures, seen)
            if complete and time.monotonic() > saved_at + SAVE_EVERY_S:
                seen["cursor"], saved_at = output.cursor().hex(), time.monotonic()
                save()
        if group := output.last():
            note(group, pictures, seen)
    save()


if __name__ == "__main__":
    main(Path(sys.argv[1]), sys.argv[2], sys.argv[3:])
