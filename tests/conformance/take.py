"""Reads what `record` wrote. No MP4 can take this suite's payloads, so the manual has them all in `unwritten`."""
import csv
from pathlib import Path
from urllib.parse import unquote

import xxhash

from .record import Filed, Writer

TAKE = "disks/take"


def read_take(folder: Path) -> None:
    frames = []
    for table in (folder / TAKE / "unwritten").glob("*.csv"):
        payloads = table.with_suffix(".bin").read_bytes()
        for row in csv.DictReader(table.read_text().splitlines()):
            offset = int(row["offset"])
            frames.append((unquote(table.stem), xxhash.xxh3_64_intdigest(payloads[offset:offset + int(row["bytes"])])))
    Writer(folder, "take").write(Filed(frames))
