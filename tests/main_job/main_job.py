"""The main job from end to end: ffmpeg cameras with B-frames and sound, `record` by pattern, `clip` and a live `serve`.

A node loses power, one machine dies for good, another is cut off, and the recorder is killed."""
import argparse
import csv
import os
import re
import subprocess
import sys
import threading
import time
from pathlib import Path

from cluster import PATIENCE, wait_until
from studio import FFMPEG, FPS, Camera, Studio, numbers_in, take_precedence
from venue import TRUCK, Venue

HISTORY_S = 120
LONGEST_PAUSE_S = 0.5  # of the live stream, with no picture left out
HEALTHY = ("cam-1", "cam-2")


def is_unbroken(numbers: list[int]) -> bool:
    return bool(numbers) and numbers == [*range(numbers[0], numbers[0] + len(numbers))]


def sound_in(file: Path) -> list[str]:
    """The checksum of each frame."""
    listing = subprocess.check_output([*FFMPEG, "-v", "fatal", "-i", file, "-map", "0:a", "-c", "copy", "-bsf:a",
                                       "aac_adtstoasc", "-f", "framecrc", "-"], text=True)
    return [line.split(",")[5] for line in listing.splitlines() if not line.startswith("#")]


class LiveStream(threading.Thread):
    """Keeps what `serve` sends, and times its pauses."""

    def __init__(self, venue: Venue) -> None:
        super().__init__(daemon=True)
        self.file = venue.folder / "live.ts"
        self.serve = venue.start_on(TRUCK, "serve", *HEALTHY, stdout=subprocess.PIPE)
        self.longest_pause = 0.0
        self.start()

    def run(self) -> None:
        assert self.serve.stdout is not None
        last = None
        with self.file.open("wb", buffering=0) as file:
            while piece := os.read(self.serve.stdout.fileno(), 1 << 20):
                self.longest_pause = max(self.longest_pause, time.monotonic() - (last or time.monotonic()))
                file.write(piece)
                last = time.monotonic()

    def stop(self) -> None:
        self.serve.terminate()
        self.join(PATIENCE)

    def numbers_of(self, program: int) -> list[int]:
        alone = self.file.with_name(f"program-{program}.ts")
        subprocess.check_call([*FFMPEG, "-v", "error", "-i", self.file, "-map", f"0:p:{program}:v", "-c", "copy",
                               alone])
        return numbers_in(alone)


class Show:
    def __init__(self, venue: Venue) -> None:
        self.venue = venue
        self.studio = Studio(venue, punctual=True)
        self.take = venue.folder / "take"
        self.failures = 0
        self.stage, booth, roof = map(venue.add_machine, ("stage", "booth", "roof"))
        # The dead machine's camera has no sound, so that what its encoder was told is a count of pictures.
        self.cameras = [Camera("cam-1", machine=self.stage, audio=True),
                        Camera("cam-2", machine=self.stage, audio=True, b_frames=2, gop=60),
                        Camera("cam-cut", machine=booth, audio=True), Camera("cam-dead", machine=roof)]
        venue.wait_until_machines_are_locked()

    def expect(self, holds: bool, claim: str) -> None:
        print("ok    " if holds else "FAILED", claim, flush=True)
        self.failures += not holds

    def record(self) -> "subprocess.Popen[str]":
        return self.venue.start_on(TRUCK, "record", "cam-*", "--to", str(self.take))

    def play(self, away_s: float) -> None:
        venue = self.venue
        recorder = self.record()
        wait_until(lambda: venue.status()["outputs"], "the recording has begun")
        filler = self.studio.shell(f"exec framealign generate --socket {self.stage.socket} --cameras 10 --mbps 3 "
                                   ">filler.log 2>&1")
        self.studio.roll(self.cameras)
        self.studio.wait_until_aligned([camera.name for camera in self.cameras])
        live = LiveStream(venue)
        time.sleep(8)
        first = self.studio.number_now() - FPS

        recorder.kill()
        venue.network.cut("booth")
        time.sleep(0.1 * away_s)
        venue.cut_the_power_of("roof")
        self.studio.ingests["cam-dead"].terminate()
        time.sleep(0.6 * away_s)
        venue.cut_the_power_of("node1")
        time.sleep(5)
        self.check_clip("while a node is down", *HEALTHY)
        time.sleep(0.1 * away_s)
        venue.restore_the_power_of("node1")
        time.sleep(0.2 * away_s)
        if away_s > HISTORY_S:
            self.check_that_rings_have_grown()
        venue.network.heal("booth")
        recorder = self.record()
        time.sleep(8)

        last = self.studio.number_now() - 3 * FPS
        live.stop()
        filler.terminate()
        self.stop_cameras()
        self.check_finish()
        recorder.kill()
        self.check_live(live, first, last)
        self.check_recording(last)

    def stop_cameras(self) -> None:
        for ingest in self.studio.ingests.values():
            ingest.terminate()
        for name, ingest in self.studio.ingests.items():
            ingest.wait(PATIENCE)
            self.studio.encoders[name].wait(PATIENCE)

    def check_that_rings_have_grown(self) -> None:
        sizes = [round(file.stat().st_size / 1e6) for file in self.venue.folder.glob("data/*/ring")]
        self.expect(min(sizes) > 300, f"every ring has filled, and has grown from 300 MB: {sizes}")

    def check_clip(self, when: str, *cameras: str) -> None:
        folder = self.venue.folder / when
        clip = self.venue.run("clip", *cameras, "--last-s", "10", "--to", str(folder))
        self.expect(clip.returncode == 0, f"`clip` works {when} {clip.stderr}".strip())
        for camera in cameras if clip.returncode == 0 else ():
            numbers = numbers_in(folder / f"{camera}.mp4")[:10 * FPS - 1]
            self.expect(is_unbroken(numbers) and len(numbers) == 10 * FPS - 1, f"it has 10 s of {camera}, unbroken")

    def check_finish(self) -> None:
        finish = self.venue.run("finish", "--timeout", "10")
        self.expect(finish.returncode == 1 and "roof went silent" in finish.stdout, "`finish` names the dead machine")
        finish = self.venue.run("finish", "--timeout", str(PATIENCE), "--without", "roof")
        self.expect(finish.returncode == 0, f"and without it says: {' '.join(finish.stdout.split())}")

    def check_live(self, live: LiveStream, first: int, last: int) -> None:
        for program, camera in enumerate(HEALTHY, 1):
            numbers = [number for number in live.numbers_of(program) if first <= number < last]
            self.expect(numbers == [*range(first, last)],
                        f"the live stream has {len(numbers)} of {last - first} pictures of {camera}")
        self.expect(live.longest_pause < LONGEST_PAUSE_S, f"its longest pause is {live.longest_pause * 1000:.0f} ms")

    def check_recording(self, last: int) -> None:
        for camera in self.cameras:
            stream, file = self.venue.folder / f"{camera.stream_port}.ts", self.take / f"{camera.name}.mp4"
            encoded, recorded = numbers_in(stream), numbers_in(file)
            # The stream was cut in decode order, so its last picture may lack the B-frames before it.
            is_each_once = recorded[:-1] == encoded[:len(recorded) - 1] or recorded[:-2] == encoded[:len(recorded) - 2]
            sound = sound_in(file) if camera.audio else []
            saved = int(re.findall(r"(\d+) of \d+ frames are saved", self.studio.log_of(camera.name))[-1])
            self.expect(is_each_once and len(set(recorded)) + len(sound) >= saved > 0,
                        f"{file.name} has {len(recorded)} pictures in order and {len(sound)} frames of sound, "
                        f"of {saved} that were acknowledged")
            if camera.audio:
                self.expect(sound == sound_in(stream)[:len(sound)] and recorded[-1] > last,
                            "it runs to the end, with the encoder's own sound")
        rows = csv.DictReader((self.take / "gaps.csv").read_text().splitlines())
        lacks = [row for row in rows if row["in_file"] == "no" and row["camera"] != "cam-dead"]
        files = sorted(file.stem for file in self.take.glob("*.mp4"))
        self.expect(not lacks and len(files) == len(self.cameras), f"there is no other file or gap: {files + lacks}")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--away-s", type=float, default=200,
                        help=f"how long the recorder and the cut-off machine are away; the history is {HISTORY_S} s")
    away_s = parser.parse_args().away_s
    take_precedence()
    with Venue() as venue:
        show = Show(venue)
        show.play(away_s)
        return 1 if show.failures else 0


if __name__ == "__main__":
    sys.exit(main())
