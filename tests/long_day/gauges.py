"""Each process's memory, CPU and open files, and the size of the nodes' files, through the day."""
import csv
import os
import statistics
import threading
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from .frames import now_s
from .venue import NODES, Venue

EVERY_S = 10
NODES_FILES = ("ring", "ring.catalog", "logbook")
PARTS = 6  # of the day, for each of which a median is printed


def framealign_children(pid: int) -> dict[str, int]:
    """By their commands, such as "record"."""
    children = {}
    for task in Path(f"/proc/{pid}/task").iterdir():
        for child in (task / "children").read_text().split():
            words = Path(f"/proc/{child}/cmdline").read_text().split("\0")
            if "framealign" in words[0]:
                children[words[1]] = int(child)
    return children


class Gauges(threading.Thread):
    def __init__(self, venue: Venue) -> None:
        super().__init__(daemon=True)
        self.venue, self.stopping = venue, threading.Event()
        self.cpu: dict[int, tuple[float, float]] = {}

    def run(self) -> None:
        with (self.venue.folder / "gauges.csv").open("w", buffering=1) as file:
            while not self.stopping.wait(EVERY_S):
                csv.writer(file).writerows((round(now_s()), *reading) for reading in self.read())

    def read(self) -> Iterator[tuple[str, str, float]]:
        for name, process in list(self.venue.processes.items()):
            with suppress(OSError, StopIteration):  # it has just ended
                yield from self.read_process(name, process.pid)
                for command, pid in framealign_children(process.pid).items():
                    yield from self.read_process(f"{name} {command}", pid)
        for node in NODES:
            for file in (self.venue.folder / node / "data" / node / name for name in NODES_FILES):
                with suppress(OSError):
                    yield f"{node} {file.name}", "KB on disk", file.stat().st_size // 1000

    def read_process(self, name: str, pid: int) -> Iterator[tuple[str, str, float]]:
        process = Path(f"/proc/{pid}")
        status = dict(line.split(":", 1) for line in (process / "status").read_text().splitlines())
        if "RssAnon" not in status:
            return
        yield name, "MB of memory", round(int(status["RssAnon"].split()[0]) / 1000, 1)
        yield name, "open files", len(os.listdir(process / "fd"))
        ticks = (process / "stat").read_text().rpartition(")")[2].split()[11:13]
        used, now = sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK"), now_s()
        if before := self.cpu.get(pid):
            yield name, "% of a core", round(100 * (used - before[0]) / (now - before[1]), 1)
        self.cpu[pid] = used, now


def print_gauges(folder: Path) -> None:
    rows = list(csv.reader((folder / "gauges.csv").read_text().splitlines()))
    first, last = int(rows[0][0]), int(rows[-1][0])
    readings: dict[tuple[str, str], list[list[float]]] = defaultdict(lambda: [[] for _ in range(PARTS)])
    for second, name, unit, value in rows:
        readings[unit, name][(int(second) - first) * PARTS // (last - first + 1)].append(float(value))
    print(f"The median in each of {PARTS} parts of the day, and the most:")
    for (unit, name), parts in sorted(readings.items()):
        medians = "".join(f"{statistics.median(part):10.1f}" if part else " " * 10 for part in parts)
        print(f"{name:24}{unit:13}{medians}{max(sum(parts, [])):12.1f}")
