"""Holds what the day's files and outputs have against what its cameras sent, frame by frame."""
import heapq
import json
import statistics
import subprocess
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from itertools import pairwise
from pathlib import Path
from typing import Any

from .frames import FFMPEG, FPS, Pictures, append_to, numbers_in
from .venue import MACHINES

# Around the time in which a machine has no agent: its unsaved frames, and the wait for a keyframe.
BEFORE_S, AFTER_S = 2.2, 3
# A live output also waits for a machine's links and clock, and a reader of the archive for its recorder.
SETTLING_S = 10
TS_WRAP_S = 2**33 / 90000
CLIP_FRAMES = 3 * FPS


def rows_of(*command: str | Path) -> list[list[str]]:
    lines = subprocess.check_output(command, text=True).splitlines()
    return [line.replace(" ", "").split(",") for line in lines if line and not line.startswith("#")]


def hashes_in(file: Path, track: str) -> list[tuple[float, str]]:
    """Each frame's time, and the hash of what no container changes."""
    bare = "filter_units=pass_types=1|5" if track == "v" else "aac_adtstoasc"
    return [(int(row[2]) / 90000, row[5]) for row in rows_of(
        *FFMPEG, "-v", "fatal", "-copyts", "-i", file, "-map", f"0:{track}", "-c", "copy", "-copyinkf", "-bsf", bare,
        "-time_base", "1/90000", "-f", "framemd5", "-")]


class Audit:
    def __init__(self, folder: Path) -> None:
        self.folder, self.failures = folder, 0
        self.day = self.read("day.json")
        self.pictures = Pictures(folder / "gop.h264")
        self.sent = {camera: spans for machine in MACHINES
                     for camera, spans in self.read(f"sent-{machine}.json").items()}

    def read(self, name: str) -> Any:
        return json.loads((self.folder / name).read_text())

    def expect(self, claim: str, breaches: list[Any]) -> None:
        print(f"FAILED {claim}: {len(breaches)} breaches, such as {breaches[:8]}" if breaches else f"ok     {claim}",
              flush=True)
        self.failures += bool(breaches)

    def outages(self, host: str, live: bool = False) -> list[tuple[float, float]]:
        """A cut costs only live frames."""
        return [(fault["start"] - BEFORE_S, fault["end"] + (SETTLING_S if live else AFTER_S))
                for fault in self.day["faults"] if fault["victim"] == host and (live or fault["what"] != "cut_off")]

    def unexcused(self, camera: str, times: Iterable[float], live: bool = False) -> list[float]:
        outages = self.outages(camera.partition("-")[0], live)
        return [time for time in times if not any(start <= time <= end for start, end in outages)]

    def compare(self, what: str, got: Iterable[tuple[str, list[int]]], since: float = 0, live: bool = False) -> None:
        frames, absent, breaches = 0, 0, list[Any]()
        for camera, numbers in got:
            sent = set(numbers_in(self.sent[camera]))
            missing = sorted(number / FPS for number in sent.difference(numbers) if number >= since * FPS)
            frames, absent = frames + len(numbers), absent + len(missing)
            spans: list[list[int]] = []
            for time in self.unexcused(camera, missing, live):
                append_to(spans, round(time * FPS))
            breaches += [f"{camera} lacks {end - first} from {first / FPS:.2f} s" for first, end in spans]
            breaches += [f"{camera} has {later} after {earlier}" for earlier, later in pairwise(numbers)
                         if later <= earlier]
            breaches += [f"{camera} never sent {number}" for number in set(numbers) - sent]
        self.expect(f"{what} has {frames} frames, once and in order, and lacks only {absent} while their machines "
                    "were away", breaches)

    def numbers_of(self, camera: str, file: Path) -> list[int]:
        """A frame that is damaged, or is off its time in the file, counts as -1."""
        data, numbers, offsets = file.read_bytes(), [], []
        for time, size, position, *_ in rows_of("ffprobe", "-v", "error", "-select_streams", "v",
                                                "-show_entries", "packet=pts_time,size,pos", "-of", "csv=p=0", file):
            numbers.append(self.pictures.number_of(camera, data[int(position):int(position) + int(size)]) or -1)
            offsets.append(numbers[-1] - float(time) * FPS)
        # The file counts the time of day, from which the cameras' clock drifts.
        return [number if abs(offset - before) < 1.5 else -1
                for number, offset, before in zip(numbers, offsets, [offsets[0], *offsets])]

    def files_of(self, recording: str, camera: str) -> list[Path]:
        """Each is in order, but one may go on after a later one has begun."""
        return [*(self.folder / recording).glob(f"{camera}.mp4"), *(self.folder / recording).glob(f"{camera}.*.mp4")]

    def recorded(self, recording: str, cameras: Iterable[str]) -> Iterator[tuple[str, list[int]]]:
        for camera in cameras:
            yield camera, [*heapq.merge(*(self.numbers_of(camera, file) for file in self.files_of(recording, camera)))]

    def check_encoder(self, camera: str, track: str) -> None:
        encoded = hashes_in(self.folder / f"{camera}.ts", track)
        places = {digest: place for place, (_, digest) in enumerate(encoded)}
        files = [[digest for _, digest in hashes_in(file, track)] for file in self.files_of("iso", camera)]
        recorded = [*heapq.merge(*([places[digest] for digest in file if digest in places] for file in files))]
        others = Counter(digest for file in files for digest in file if digest not in places)
        foreign = sorted(others, key=others.__getitem__)[:-1 if track == "a" else None]  # but for silence
        start = self.day["on_air_at"] - 60
        missing = [start + (encoded[place][0] - self.day["wall_minus_now_s"] - start) % TS_WRAP_S
                   for place in sorted({*places.values()}.difference(recorded))]
        self.expect(f"iso has {len(recorded)} {'pictures' if track == 'v' else 'frames of sound'} of {camera}, once "
                    f"and in order, and lacks only {len(missing)} while its machine was away",
                    [f"lacks {time:.2f} s" for time in self.unexcused(camera, missing)] +
                    [f"has {later} after {earlier}" for earlier, later in pairwise(recorded) if later <= earlier] +
                    [f"has {digest}" for digest in foreign])

    def check_output(self, kind: str) -> None:
        seen = self.read(f"{kind}.json")
        self.compare(f"the {kind} output", ((camera, list(numbers_in(spans))) for camera, spans in
                                            seen["frames"].items()), self.day["on_air_at"], kind == "live")
        self.expect(f"each of its groups is one exposure, and its gaps are {seen['gaps']}", seen["wrong_groups"])

    def check_desk(self) -> None:
        def needs_a_silent_archive(time: float) -> bool:
            return any(start - SETTLING_S <= time <= end for start, end in self.outages("deck", live=True))

        requests = [json.loads(line) for line in (self.folder / "logs/desk").read_text().splitlines()]
        self.expect(f"the API took {len(requests)} requests", [
            each for each in requests
            if each["error"] and not ("any moment" in each["what"] and needs_a_silent_archive(each["at"]))])
        waits = defaultdict(list)
        for request in requests:
            waits[request["what"]].append(request["ms"])
        for what, each in waits.items():
            print(f"       {what}: {len(each)} took {statistics.median(each):.0f} ms at the median, "
                  f"and {max(each):.0f} at most")
        clips = {file.name: self.numbers_of(file.name.split(".")[0], file) for file in self.folder.glob("clips/*")}
        self.expect(f"{len(clips)} clips are whole", [
            name for name, numbers in clips.items() if not needs_a_silent_archive(int(name.split(".")[1])) and
            (len(numbers) < CLIP_FRAMES or numbers != [*range(numbers[0], numbers[0] + len(numbers))])])
        stamps = [int(row[2]) for row in rows_of("cat", self.folder / "on-air.crc")]
        self.expect(f"the replay channel's reader decoded {len(stamps)} pictures, with no hole or error",
                    [f"{(later - earlier) / 90:.0f} ms at {(earlier - stamps[0]) / 90000:.1f} s"
                     for earlier, later in pairwise(stamps) if not 0 < later - earlier < 1.5 * 90000 / FPS] +
                    (self.folder / "logs/switcher").read_text().splitlines())

    def run(self) -> int:
        finish = self.day["finish"]
        print(f"{len(self.day['faults'])} faults, and {sum(map(len, self.sent.values()))} takes. `finish` says:\n"
              f"{finish['says']}")
        self.expect(f"`finish` says safe, after {finish['s']:.1f} s", [finish["code"]] * bool(finish["code"]))
        self.expect("no process ended by itself", self.day["ended_early"])
        self.compare("iso", self.recorded("iso", self.sent))
        self.compare("takes", self.recorded("takes", (camera for camera in self.sent if "take" in camera)))
        for machine in MACHINES:
            for track in "va":
                self.check_encoder(f"{machine}-ffmpeg", track)
        for kind in ("live", "complete"):
            self.check_output(kind)
        self.check_desk()
        return self.failures
