"""Records the output library as a black box: what `framealign watch --json` prints, and when."""
import json
import sys
from pathlib import Path

from .cue import Progress
from .plan import DEFAULT_DELAY, Output
from .record import Gap, Group, Released, Writer
from .wire import MS, REST_OF_RUN, now

LINE_START = b'{"group":'


def watch_arguments(folder: Path, output: Output) -> list[str]:
    arguments = ["--json", "--heartbeats", "--name", output.name]
    if output.auto_delay:
        arguments += ["--delay", "auto"]
    elif output.delay != DEFAULT_DELAY:
        arguments += ["--delay", str(output.delay // MS)]
    if output.complete:
        arguments += ["--complete"]
    if output.rewind_s:
        arguments += ["--rewind", str(output.rewind_s)]
    if output.keeps_cursor:
        arguments += ["--cursor", str(folder / f"{output.name}.cursor")]
    if output.states_importance:
        for importance, camera in enumerate(reversed(output.cameras)):
            arguments += ["--importance", f"{camera}={importance}"]
        return arguments + ["--", *reversed(output.cameras)]
    return arguments + output.cameras


def parse_group(at: int, line: bytes) -> Group:
    group = json.loads(line)
    frames = [Released(frame["camera"], int(frame["run"]), frame["seq"], int(frame["hash"]))
              for frame in group["frames"]]
    gaps = [Gap(gap["camera"], int(gap["run"]), gap["first_seq"],
                REST_OF_RUN if gap["last_seq"] is None else gap["last_seq"], gap["reason"]) for gap in group["gaps"]]
    return Group(at, group["group"], group["era"], group["instant_ns"], frames, gaps, group["late"], group["added"],
                 group["dropped"], group["blind"])


def record_standard_input(folder: Path, output: Output) -> None:
    rows, progress = Writer(folder, output.name), Progress(folder, output.name)
    for line in sys.stdin.buffer:
        group = parse_group(now(), line[line.rindex(LINE_START):])  # A kill can leave half a line before it.
        rows.write(group)
        progress.set(group.instant)
