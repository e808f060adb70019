"""`framealign record` and `framealign clip`, read back by stock ffmpeg."""
import csv
import json
import re
import select
import shlex
import signal
import socket
import statistics
import subprocess
import threading
import time
import unittest
from collections import Counter
from datetime import datetime
from pathlib import Path

import numpy

import framealign
from cluster import PATIENCE, Cluster, wait_until
from studio import FFMPEG, FPS, Camera, Studio, number_reader, preloading, read_numbers, unwritten_rows

FRAMES_A_DAY = 24 * 3600 * FPS


def frame_of_day(timecode: str) -> int:
    hours, minutes, seconds, frames = map(int, timecode.split(":"))
    return ((hours * 60 + minutes) * 60 + seconds) * FPS + frames


class FilesTest(unittest.TestCase):
    def decode(self, file: Path, *options: str) -> bytes:
        result = subprocess.run([*FFMPEG, "-v", "error", "-copyts", "-i", file, *options, "-"], capture_output=True)
        self.assertEqual((result.returncode, result.stderr), (0, b""), file)
        return result.stdout

    def timecode_of(self, file: Path) -> str:
        probe = subprocess.run(["ffprobe", "-v", "error", "-show_streams", "-of", "json", file], stdout=subprocess.PIPE)
        return str(json.loads(probe.stdout)["streams"][0]["tags"]["timecode"])

    def start_of(self, file: Path) -> int:
        return frame_of_day(self.timecode_of(file))

    def pictures_in(self, file: Path) -> list[tuple[int, int]]:
        """Each picture's timecode, as a frame of the day, and the number that it shows."""
        options = ["-an", "-vf", number_reader(), "-fps_mode", "passthrough", "-enc_time_base", "1:90000", "-f"]
        listing = self.decode(file, *options, "framecrc").decode().splitlines()
        places = [round(int(line.split(",")[2]) * FPS / 90000) for line in listing if not line.startswith("#")]
        start = self.start_of(file)
        numbers = read_numbers(self.decode(file, *options, "rawvideo"))[:, 0].tolist()
        return [((start + place) % FRAMES_A_DAY, number) for place, number in zip(places, numbers, strict=True)]

    def assert_beeps_start_each_second(self, file: Path) -> None:
        sound = self.decode(file, "-vn", "-af", "aresample=async=1:min_hard_comp=0.002:first_pts=0", "-f", "s16le")
        loud = numpy.flatnonzero(numpy.abs(numpy.frombuffer(sound, numpy.int16)) > 2000)
        onsets = loud[1:][numpy.diff(loud) > 24000] / 48000 + self.start_of(file) / FPS
        self.assertGreater(len(onsets), 3)
        self.assertLess(numpy.abs(onsets - onsets.round()).max(), 1 / FPS)

    def test_one_timecode_is_one_picture_through_a_killed_recorder_a_stall_and_a_restart(self) -> None:
        cluster = self.enterContext(Cluster())
        studio = Studio(cluster)
        cameras = [Camera("../wide", gop=47, audio=True), Camera("late", "udp", lookahead=110, gop=110),
                   Camera("stalled", gop=31, b_frames=2), Camera("restarted", "rtp", gop=20, b_frames=1),
                   Camera("open-gop", "udp", "hevc", gop=38)]
        stems = ["%2E%2E%2Fwide", "late", "stalled", "restarted", "open-gop"]
        names = [camera.name for camera in cameras]
        studio.roll(cameras)
        studio.wait_until_aligned(names)
        recording, cut = studio.folder / "recording", studio.folder / "clip"
        record = f"exec framealign record --to {recording} {shlex.join(names)}"

        def size() -> int:
            return sum(file.stat().st_size for file in recording.glob("*.mp4"))

        time.sleep(2)
        recorder = studio.shell(record)
        start, first = time.time() + 0.5, studio.number_now()
        studio.signal(studio.ingests["stalled"], signal.SIGSTOP)
        time.sleep(2)
        studio.signal(studio.ingests["stalled"], signal.SIGCONT)
        studio.signal(studio.encoders["restarted"], signal.SIGKILL)
        time.sleep(1.2)
        studio.start_encoder(cameras[3])
        wait_until(lambda: len(list(recording.glob("*.mp4"))) == len(cameras), "every file has begun")
        self.assertIn("another recorder", cluster.run("record", "--to", str(recording), *names).stderr)
        for _ in range(2):
            before = size()
            wait_until(lambda: size() > before, "the files grow")
            recorder.kill()
            recorder.wait()
            self.assertGreater(len(self.pictures_in(recording / "stalled.mp4")), 0)
            recorder = studio.shell(record)
        end, last = start + 7, first + 7 * FPS + FPS // 2
        before = size()
        wait_until(lambda: size() > before and time.time() > end, "the recorder has gone on")
        recorder.terminate()
        self.assertEqual(recorder.wait(PATIENCE), 0)
        listed = sum(int(row["frames"]) for row in self.rows_of(recording / "gaps.csv", "hole")
                     if row["camera"] == "restarted")
        self.assertRegex(cluster.run("finish", "--timeout", "0").stdout, rf"Holes in(.|\n)* restarted +{listed}\n")

        start_text, end_text = (datetime.fromtimestamp(when).strftime("%H:%M:%S.%f") for when in (start, end))
        clipped = cluster.run("clip", *names, "--to", str(cut), "--format", "mov", "--start", start_text,
                              "--end", end_text)
        self.assertEqual(clipped.returncode, 0, clipped.stderr)
        self.assertEqual(len({self.start_of(cut / f"{stem}.mov") for stem in stems}), 1)

        expected = set(self.pictures_in(recording / "stalled.mp4"))
        span = set(range(first + FPS // 2 + 2, last - 2))
        for file in [recording / f"{stem}.mp4" for stem in stems] + [cut / f"{stem}.mov" for stem in stems]:
            with self.subTest(str(file.relative_to(studio.folder))):
                pictures = self.pictures_in(file)
                numbers = [number for _, number in pictures]
                self.assertEqual(numbers, sorted(set(numbers)))
                missing = span - set(numbers)
                if file.parent == cut:
                    self.assertEqual(pictures[0][0], self.start_of(file))
                if file.stem == "restarted":
                    self.assertGreater(len(missing), FPS)
                    self.assertGreater(max(numbers), last - 2)
                    self.assert_hole_is_listed(file.parent / "gaps.csv")
                else:
                    self.assertEqual(missing, set())
                self.assertEqual({picture for picture in pictures if picture[1] in span} - expected, set())
        self.assert_beeps_start_each_second(recording / f"{stems[0]}.mp4")
        self.assert_beeps_start_each_second(cut / f"{stems[0]}.mov")
        self.assertIn("not empty", cluster.run("clip", "--to", str(cut), "--last-s", "1", "late").stderr)
        self.assertIn("other cameras", cluster.run("record", "--to", str(recording), "late").stderr)

    def rows_of(self, index: Path, reason: str) -> list[dict[str, str]]:
        return [row for row in csv.DictReader(index.read_text().splitlines()) if row["reason"] == reason]

    def assert_hole_is_listed(self, index: Path) -> None:
        holes = [int(row["frames"]) for row in self.rows_of(index, "hole") if row["camera"] == "restarted"]
        self.assertGreater(sum(holes), FPS)

    def test_lost_packets_and_a_killed_node_leave_files_that_decode_at_59_94(self) -> None:
        cluster = self.enterContext(Cluster())
        studio = Studio(cluster)
        relay = self.enterContext(socket.socket(type=socket.SOCK_DGRAM))
        relay.bind(("127.0.0.1", 0))
        relay.settimeout(PATIENCE)
        camera = Camera("lossy", "udp", ingest_options="--fps 60000/1001")
        camera.mistakes = {f"{camera.stream_port}?pkt": f"{relay.getsockname()[1]}?pkt"}
        studio.roll([camera])
        recorder = studio.shell("exec framealign record --to recording --rewind-s 30 --no-audio lossy")
        for count in range(10 * FPS):
            datagram = relay.recv(2048)
            if count == 5 * FPS:
                cluster.nodes["node1"].kill()
            if count % 150 != 100:
                relay.sendto(datagram, ("127.0.0.1", camera.stream_port))
        studio.ingests["lossy"].terminate()
        self.assertEqual(studio.ingests["lossy"].wait(PATIENCE), 0)
        recorder.terminate()
        self.assertEqual(recorder.wait(PATIENCE), 0)

        self.assertIn("packets were lost", studio.log_of("lossy"))
        saved = re.findall(r"(\d+) of \1 frames are saved", studio.log_of("lossy"))
        file = studio.folder / "recording/lossy.mp4"
        luma = self.decode(file, "-vf", number_reader(), "-fps_mode", "passthrough", "-enc_time_base", "1:90000", "-f",
                           "rawvideo")
        numbers = read_numbers(luma)[:, 0].tolist()
        undecodable = unwritten_rows(file.parent, "lossy")
        self.assertEqual({row["reason"] for row in undecodable}, {"undecodable"})
        self.assertEqual([str(len(numbers) + len(undecodable))], saved)
        self.assertEqual(numbers, sorted(set(numbers)))
        self.assertRegex(self.timecode_of(file), r"^\d\d:\d\d:\d\d;\d\d$")

    def test_open_gops_decode_in_their_places_after_lost_packets(self) -> None:
        cluster = self.enterContext(Cluster())
        studio = Studio(cluster)
        cameras = [Camera("h264", "udp", gop=32, mistakes={"b-adapt=0": "b-adapt=0:open-gop=1"}),
                   Camera("hevc", "udp", "hevc", gop=32), Camera("whole")]
        names = [camera.name for camera in cameras]
        relays, loses, ended = {}, threading.Event(), threading.Event()
        for camera in cameras[:2]:
            relay = self.enterContext(socket.socket(type=socket.SOCK_DGRAM))
            relay.bind(("127.0.0.1", 0))
            camera.mistakes[f"{camera.stream_port}?pkt"] = f"{relay.getsockname()[1]}?pkt"
            relays[relay] = camera.stream_port

        def pass_on() -> None:
            while not ended.is_set():
                for relay in select.select(relays, [], [], 0.1)[0]:
                    datagram = relay.recv(2048)
                    if not loses.is_set():
                        relay.sendto(datagram, ("127.0.0.1", relays[relay]))

        def files_of(name: str) -> list[Path]:
            return sorted((studio.folder / "take").glob(f"{name}*.mp4"), key=lambda file: (len(file.name), file))

        def wait_until_all_grow() -> None:
            for name in ("h264", "hevc") * 3:
                size = sum(file.stat().st_size for file in files_of(name))
                wait_until(lambda: sum(file.stat().st_size for file in files_of(name)) > size, f"{name} grows")

        def wait_for_a_second_of_aligned_frames() -> None:
            counts: Counter[str] = Counter()
            deadline = time.monotonic() + PATIENCE
            with framealign.Subscriber(names, settings=cluster.settings, complete=True) as subscriber:
                while min(counts[name] for name in names) < FPS:
                    self.assertLess(time.monotonic(), deadline, counts)
                    if group := subscriber.next(1):
                        counts.update(frame.camera for frame in group.frames)

        relaying = threading.Thread(target=pass_on)
        relaying.start()
        self.addCleanup(relaying.join)
        self.addCleanup(ended.set)
        studio.roll(cameras)
        studio.wait_until_aligned(names)
        recorder = studio.shell("exec framealign record --to take h264 hevc whole")
        for _ in range(2):
            wait_until_all_grow()
            loses.set()
            time.sleep(0.7)
            loses.clear()
        last_loss = studio.number_now()
        wait_for_a_second_of_aligned_frames()
        wait_until_all_grow()
        recorder.terminate()
        self.assertEqual(recorder.wait(PATIENCE), 0)

        whole = [picture for file in files_of("whole") for picture in self.pictures_in(file)]
        offset = statistics.median_low((timecode - number) % FRAMES_A_DAY for timecode, number in whole)
        unsynced = self.rows_of(studio.folder / "take/gaps.csv", "unsynced")
        for name in ("h264", "hevc"):
            pictures = [picture for file in files_of(name) for picture in self.pictures_in(file)]
            timecodes, numbers = map(numpy.array, zip(*pictures))
            self.assertTrue((numpy.diff(numbers) > 0).all(), name)
            self.assertGreaterEqual(sum(numpy.diff(numbers) > 1), 2, name)
            in_place = (timecodes - numbers - offset + 1) % FRAMES_A_DAY <= 2
            self.assertGreater(sum(in_place & (numbers > last_loss)), FPS // 2, name)
            guessed = sum(int(row["frames"] or 0) for row in unsynced if row["camera"] == name)
            self.assertLessEqual(sum(~in_place), guessed, name)

    def test_an_unanchored_camera_is_recorded_and_clipped_whole(self) -> None:
        cluster = self.enterContext(Cluster())
        studio = Studio(cluster)
        studio.roll([Camera("adrift", mistakes={"-mpegts_copyts 1 -muxdelay 0": ""})])
        wait_until(lambda: "not aligned" in studio.log_of("adrift"), "it is refused")
        recorder = studio.shell("exec framealign record --to recording --rewind-s 30 adrift")
        file = studio.folder / "recording/adrift.mp4"
        goal = studio.number_now() + 6 * FPS
        wait_until(lambda: file.exists() and studio.number_now() > goal, "the recording has begun")
        recorder.terminate()
        self.assertEqual(recorder.wait(PATIENCE), 0)
        self.assertIn("No output reports a gap", cluster.run("finish", "--timeout", "0").stdout)
        clipped = cluster.run("clip", "--to", str(studio.folder / "clip"), "--last-s", "3", "adrift", "absent")
        self.assertIn("no pictures then from absent", clipped.stderr)
        for folder, least in (("recording", 5 * FPS), ("clip", 3 * FPS - 5)):
            numbers = [number for _, number in self.pictures_in(studio.folder / folder / "adrift.mp4")]
            self.assertGreater(len(numbers), least)
            self.assertEqual(numbers[:least], list(range(numbers[0], numbers[0] + least)))
            unsynced = self.rows_of(studio.folder / folder / "gaps.csv", "unsynced")
            self.assertEqual({row["in_file"] for row in unsynced}, {"yes"})

    def test_files_and_their_names_are_synced_and_a_recording_that_ends_early_says_so(self) -> None:
        cluster = self.enterContext(Cluster())
        studio = Studio(cluster)
        studio.roll([Camera("cam")])
        studio.wait_until_aligned(["cam"])
        log = studio.folder / "syncs"
        spy = preloading("sync_log", sync_log=log)

        def synced() -> list[str]:
            return [str(Path(line).relative_to(studio.folder)) for line in log.read_text().splitlines()]

        recorder = studio.shell("exec framealign record --to takes/one cam misspelt 2>complaints", spy)
        wait_until((studio.folder / "takes/one/cam.mp4").exists, "the recording has begun")
        recorder.send_signal(signal.SIGTERM)
        recorder.send_signal(signal.SIGINT)
        self.assertEqual(recorder.wait(PATIENCE), 2)
        complaints = (studio.folder / "complaints").read_text()
        self.assertIn("early; repeat the command", complaints)
        self.assertEqual(re.findall(r"no picture has come from (\w+)", complaints), ["misspelt"])
        self.assertEqual(synced()[:2], [".", "takes"])
        self.assertEqual(synced()[synced().index("takes/one/cam.mp4") + 1], "takes/one")

        log.unlink()
        self.assertEqual(studio.shell("exec framealign clip --to clip --last-s 1 cam", spy).wait(PATIENCE), 0)
        self.assertEqual(synced(), [".", "clip/cam.mp4", "clip", "clip/gaps.csv", "clip"])

        studio.ingests["cam"].terminate()
        unfinished = cluster.run("finish", "--timeout", "0")
        self.assertEqual((unfinished.returncode, re.findall(r"recorder (\w+) went silent", unfinished.stdout)),
                         (1, ["record"]))
        finished = cluster.run("finish", "--without", "record")
        self.assertEqual((finished.returncode, re.findall(r"Recorder (\w+) stopped early", finished.stdout)),
                         (0, ["record"]))
        self.assertEqual(cluster.run("finish", "--timeout", "0").returncode, 0)
        self.assertEqual([output["gaps"] for output in cluster.status()["outputs"] if output["name"] == "clip"], [[]])


if __name__ == "__main__":
    unittest.main()
