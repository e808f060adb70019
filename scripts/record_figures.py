"""Figures from a drill's --record folder alone, so that builds whose checkers differ are judged alike.

It excuses no fault, so it suits shows in which only one node or rack fails at a time.
"""

import csv
import json
import os
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from functools import partial, reduce
from multiprocessing import get_context
from pathlib import Path
from typing import Any, NamedTuple

EDGE_NS = 10_000_000  # a frame this near either end of a subscription may fall outside it


class Frame(NamedTuple):
    true_ns: int
    keyframe_ns: int  # the capture of its GOP's keyframe
    worst_age_ns: int  # at which it or an earlier frame of its GOP left the encoder
    saved: bool


@dataclass
class Figures:
    judged: int = 0
    withheld: int = 0
    unrecorded: int = 0
    freeze_ns: int = 0
    pause_ns: int = 0

    def __add__(self, other: "Figures") -> "Figures":
        return Figures(self.judged + other.judged, self.withheld + other.withheld, self.unrecorded + other.unrecorded,
                       max(self.freeze_ns, other.freeze_ns), max(self.pause_ns, other.pause_ns))


captured: dict[str, dict[tuple[str, str], Frame]] = defaultdict(dict)  # by camera, run and seq; workers inherit it


def rows(path: Path) -> Iterator[list[str]]:
    with path.open() as file:
        next(file)
        yield from csv.reader(file)


def read_captured(record: Path) -> None:
    captured.clear()
    for path in record.glob("captured-*.csv"):
        gops: dict[str, tuple[int, int]] = {}
        for camera, run, seq, true_ns, key, _, _, handed_ns, acked_ns in rows(path):
            keyframe_ns, worst_age_ns = (int(true_ns), 0) if key == "1" else gops.get(camera, (-1, 0))
            gops[camera] = keyframe_ns, max(worst_age_ns, int(handed_ns) - int(true_ns))
            captured[camera][run, seq] = Frame(int(true_ns), *gops[camera], acked_ns != "-1")


class Received:
    def __init__(self, path: Path, delay_ns: int, end_ns: int) -> None:
        self.times: dict[str, dict[int, int]] = defaultdict(dict)  # by camera and capture time
        self.windows: dict[str, list[range]] = defaultdict(list)  # of capture times
        offset_ns = None  # from cluster time to true time
        for kind, _, instant_ns, _, received_ns, camera, run, seq, *_ in rows(path):
            if kind == "frame":
                true_ns = captured[camera][run, seq].true_ns
                self.times[camera][true_ns] = int(received_ns)
                offset_ns = true_ns - int(instant_ns)
            elif kind in ("add", "drop"):
                at_ns = int(received_ns) - delay_ns if offset_ns is None else int(instant_ns) + offset_ns
                windows = self.windows[camera]
                if windows:
                    windows[-1] = range(windows[-1].start, min(windows[-1].stop, at_ns - EDGE_NS))
                if kind == "add":
                    windows.append(range(at_ns + EDGE_NS, end_ns))

    def owed(self) -> Iterator[tuple[str, range, list[Frame]]]:
        for camera, windows in self.windows.items():
            for window in windows:
                yield camera, window, [frame for frame in captured[camera].values()
                                       if frame.keyframe_ns in window and frame.true_ns in window]


def judge_live(received: Received, delay_ns: int, timely_ns: int) -> Figures:
    figures = Figures()
    for camera, window, frames in received.owed():
        times = received.times[camera]
        pictures = sorted(true_ns for true_ns in times if true_ns in window)
        for frame in (frame for frame in frames if frame.worst_age_ns <= delay_ns - timely_ns):
            figures.judged += 1
            figures.withheld += frame.true_ns not in times
            following = bisect_left(pictures, frame.true_ns)
            moved_ns = times[pictures[following]] if following < len(pictures) else window.stop + delay_ns
            figures.freeze_ns = max(figures.freeze_ns, moved_ns - frame.true_ns - delay_ns)
    return figures


def judge_recorder(received: Received, end_ns: int) -> Figures:
    arrivals = sorted(time for times in received.times.values() for time in times.values())
    return Figures(
        unrecorded=sum(frame.saved and frame.true_ns not in received.times[camera]
                       for camera, _, frames in received.owed() for frame in frames),
        pause_ns=max((after - before for before, after in zip(arrivals, arrivals[1:]) if before < end_ns), default=0))


def judge_output(record: Path, end_ns: int, timely_ns: int, output: Any) -> Figures:
    delay_ns = round(max(output["delay_ms"], 0) * 1e6)
    received = Received(record / f"output-{output['index']}.csv", delay_ns, end_ns)
    if output["mode"] == "complete":
        return judge_recorder(received, end_ns)
    return judge_live(received, delay_ns, timely_ns)


def judge(record: Path, timely_ms: float) -> Figures:
    run = json.loads((record / "run.json").read_text())
    read_captured(record)
    with get_context("fork").Pool(len(os.sched_getaffinity(0))) as pool:
        each = pool.map(partial(judge_output, record, run["end_ns"], round(timely_ms * 1e6)), run["outputs"], 1)
    return reduce(Figures.__add__, each, Figures())
