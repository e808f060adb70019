"""A recording keeps its start, its end and what it has written, through crashes, reloads and trouble with its disk."""
import shutil
import signal
import socket
import subprocess
import time
import unittest
from datetime import datetime
from pathlib import Path

from cluster import PATIENCE, Cluster, processes_under, wait_until
from studio import FFMPEG, FPS, Camera, Machine, Studio, fragments_in, numbers_in, preloading, unwritten_rows


def sound_frames_in(file: Path) -> int:
    listing = subprocess.run([*FFMPEG, "-v", "fatal", "-i", file, "-map", "0:a", "-c", "copy", "-f", "framecrc", "-"],
                             capture_output=True, text=True).stdout
    return sum(not line.startswith("#") for line in listing.splitlines())


class TakesTest(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(Cluster(ring_gb=1 if "large_clip" in self.id() else 0.3))
        self.cluster.environment["XDG_STATE_HOME"] = str(self.cluster.folder)
        self.studio = Studio(self.cluster)
        self.take = self.cluster.folder / "take"

    def roll(self, *cameras: Camera) -> None:
        self.studio.roll(cameras)
        self.studio.wait_until_aligned([camera.name for camera in cameras])

    def record(self, cameras: str) -> "subprocess.Popen[bytes]":
        return self.studio.shell(f"exec framealign record --to take {cameras}")

    def stop(self, recorder: "subprocess.Popen[bytes] | subprocess.Popen[str]") -> int:
        """Gives a picture that must be in the files."""
        last = self.studio.number_now() - FPS // 2
        recorder.terminate()
        self.assertEqual(recorder.wait(PATIENCE), 0)
        return last

    def wait_until_it_grows(self, file: Path, times: int = 1) -> None:
        for _ in range(times):
            before = file.stat().st_size if file.exists() else 0
            wait_until(lambda: file.exists() and file.stat().st_size > before, f"{file.name} grows")

    def assert_has_each_once(self, file: Path, first: int, last: int) -> None:
        self.assertEqual([number for number in numbers_in(file) if first <= number <= last], [*range(first, last + 1)])

    def test_a_pattern_fails_if_a_machine_fell_silent_in_its_recording_or_before_however_long_ago(self) -> None:
        self.roll(Camera("cam"))
        recorder = self.record("'player-*'")
        wait_until(lambda: self.cluster.status()["outputs"], "it has the cluster's time")
        time.sleep(3)
        self.cluster.agent.kill()
        time.sleep(80)
        recorder.terminate()
        self.assertEqual(recorder.wait(PATIENCE), 2)
        recorder = self.studio.shell("exec framealign record --to later 'player-*'")
        wait_until((self.cluster.folder / "later" / "record.state").exists, "the next one has begun")
        time.sleep(3)
        recorder.terminate()
        self.assertEqual(recorder.wait(PATIENCE), 2, "the machine may be cut off, and have begun a camera since")

    def test_a_recorder_that_dies_before_its_first_group_keeps_its_start(self) -> None:
        self.roll(Camera("cam"))
        recorder = self.record("cam")
        wait_until(lambda: self.cluster.status()["outputs"], "it has the cluster's time")
        first = self.studio.number_now()
        time.sleep(1)
        recorder.kill()
        time.sleep(2)
        recorder = self.record("cam")
        self.wait_until_it_grows(self.take / "cam.mp4")
        self.assert_has_each_once(self.take / "cam.mp4", first, self.stop(recorder))

    def test_a_recorder_that_is_stopped_before_it_has_the_time_keeps_its_start(self) -> None:
        self.roll(Camera("cam"))
        with socket.create_server(("127.0.0.1", 0)) as mute_node:
            recorder = self.record(f"cam --nodes 127.0.0.1:{mute_node.getsockname()[1]}")
            mute_node.settimeout(PATIENCE)
            self.enterContext(mute_node.accept()[0])
            first = self.studio.number_now() + FPS // 2
            time.sleep(3)
            recorder.terminate()
            self.assertEqual(recorder.wait(PATIENCE), 2)
        recorder = self.record("cam")
        self.wait_until_it_grows(self.take / "cam.mp4")
        self.assert_has_each_once(self.take / "cam.mp4", first, self.stop(recorder))

    def test_a_checkpoint_older_than_its_file_costs_nothing_that_was_written(self) -> None:
        self.roll(Camera("cam", audio=True))
        file, state = self.take / "cam.mp4", self.take / "record.state"
        recorder = self.record("cam")
        self.wait_until_it_grows(file, 2)
        older = state.read_bytes()
        self.wait_until_it_grows(file, 3)
        self.stop(recorder)
        written = fragments_in(file)
        state.write_bytes(older)
        recorder = self.record("cam")
        wait_until(lambda: len(fragments_in(file)) > len(written), "it has gone on")
        last = self.stop(recorder)
        length = written.index(b"mehd") + 8
        grown = fragments_in(file)
        self.assertTrue(grown.startswith(written[:length]) and grown.startswith(written[length + 8:], length + 8))
        self.assertGreater(grown[length:length + 8], written[length:length + 8])
        self.assert_has_each_once(file, numbers_in(file)[0], last)

    def test_moving_one_file_away_stops_no_camera(self) -> None:
        self.roll(Camera("moved"), Camera("kept"))
        recorder = self.record("moved kept")
        self.wait_until_it_grows(self.take / "moved.mp4", 2)
        time.sleep(0.3)
        away = shutil.move(self.take / "moved.mp4", self.cluster.folder)
        wait_until(lambda: recorder.poll() is not None or (self.take / "moved.2.mp4").exists(), "it has noticed")
        last = self.stop(recorder)
        self.assert_has_each_once(self.take / "kept.mp4", numbers_in(self.take / "kept.mp4")[0], last)
        before, after = numbers_in(Path(away)), numbers_in(self.take / "moved.2.mp4")
        self.assertEqual(before + after, sorted(set(before + after)))
        self.assertGreater(after[-1] - Camera.b_frames, last)
        # The last picture may be from after the stop, there only as a reference for the B-frames before it.
        in_take = range(before[0], after[-1] - Camera.b_frames)
        self.assertEqual(set(in_take) - set(before + after), set())

    def test_moving_the_folder_away_stops_no_camera(self) -> None:
        self.roll(Camera("cam"))
        recorder = self.record("cam")
        self.wait_until_it_grows(self.take / "cam.mp4", 2)
        time.sleep(0.3)
        away = self.take.rename(self.cluster.folder / "away")
        wait_until(lambda: recorder.poll() is not None or (self.take / "cam.2.mp4").exists(), "it has noticed")
        self.assertEqual(self.record("cam 2>/dev/null").wait(PATIENCE), 2, "a second recorder is refused")
        last = self.stop(recorder)
        before, after = numbers_in(away / "cam.mp4"), numbers_in(self.take / "cam.2.mp4")
        self.assertGreater(after[-1] - Camera.b_frames, last)
        self.assertEqual(set(range(before[0], after[-1] - Camera.b_frames)) - set(before + after), set())

    def test_the_rest_of_a_gop_is_kept_aside_if_its_file_goes_to_another_disk(self) -> None:
        self.roll(Camera("cam", gop=120))
        recorder = self.record("cam")
        self.wait_until_it_grows(self.take / "cam.mp4", 2)
        with (self.take / "cam.mp4").open("rb") as file:
            (self.take / "cam.mp4").unlink()
            wait_until(lambda: recorder.poll() is not None or (self.take / "cam.2.mp4").exists(), "it has noticed")
            (self.cluster.folder / "away.mp4").write_bytes(file.read())
        self.stop(recorder)
        before, after = numbers_in(self.cluster.folder / "away.mp4"), numbers_in(self.take / "cam.2.mp4")
        self.assertEqual(len(set(range(before[0], after[0])) - set(before)), len(unwritten_rows(self.take, "cam")))

    def test_frames_that_no_file_can_take_are_kept_once_through_a_crash_and_finish_says_so(self) -> None:
        recorder = self.record("made-0")
        wait_until(lambda: self.cluster.status()["outputs"], "it has the cluster's time")
        cameras = self.studio.shell("exec framealign generate --cameras 1 --prefix made --mbps 1 --duration-s 8")
        self.wait_until_it_grows(self.take / "unwritten/made-0.csv")
        recorder.kill()
        recorder = self.record("made-0")
        self.assertEqual(cameras.wait(PATIENCE), 0)
        finish = self.cluster.run("finish", "--timeout", str(PATIENCE))
        rows = unwritten_rows(self.take, "made-0")
        self.assertEqual(finish.returncode, 1)
        self.assertIn(f"has {len(rows)} frames of made-0 only in its folder `unwritten`", finish.stdout)
        self.assertGreater(len(rows), 7 * FPS)
        self.assertEqual(len({(row["run"], row["index"]) for row in rows}), len(rows))
        self.assertEqual(sum(int(row["bytes"]) for row in rows), (self.take / "unwritten/made-0.bin").stat().st_size)
        self.assertEqual(self.cluster.run("finish", "--accept-losses").returncode, 0)

    def issue_key(self, name: str, role: str, cameras: str) -> Path:
        file = self.cluster.folder / f"{name}.key"
        issued = self.cluster.run("key", "issue", name, "--role", role, "--cameras", cameras, "--output", str(file))
        self.assertEqual(issued.returncode, 0, issued.stderr)
        return file

    def test_finish_names_a_camera_that_the_key_of_an_ended_recording_did_not_cover(self) -> None:
        self.roll(Camera("red"), Camera("blue"))
        recorder = self.record(f"red blue --key {self.issue_key('desk', 'output', 'red*')}")
        self.wait_until_it_grows(self.take / "red.mp4")
        recorder.terminate()
        self.assertEqual(recorder.wait(PATIENCE), 2)
        for ingest in self.studio.ingests.values():
            ingest.terminate()
        finish = self.cluster.run("finish", "--timeout", str(PATIENCE))
        self.assertEqual(finish.returncode, 1)
        self.assertIn("lacks all of blue, which its key does not cover", finish.stdout)

    def test_a_pattern_does_not_await_a_dead_machine_whose_key_or_show_file_rules_it_out(self) -> None:
        (self.cluster.folder / "lobby.toml").write_text('[[camera]]\nname = "door"\nmachine = "lobby"\n')
        others = [self.studio.shell(f"exec framealign agent --name {name} --socket {name}.sock {option}")
                  for name, option in (("roof", f"--key {self.issue_key('roof', 'agent', 'sky-*')}"),
                                       ("lobby", "--show lobby.toml"))]
        self.roll(Camera("player-1"))
        recorder = self.record("'player-*'")
        wait_until(lambda: len(self.cluster.status()["machines"]) == 3, "the nodes know of every machine")
        self.wait_until_it_grows(self.take / "player-1.mp4", 2)
        for agent in others:
            self.studio.signal(agent, signal.SIGKILL)
        self.stop(recorder)

    def test_a_recorder_whose_folder_has_just_been_moved_still_reaches_its_stop(self) -> None:
        self.roll(Camera("cam"))
        recorder = self.record("cam")
        self.wait_until_it_grows(self.take / "cam.mp4", 2)
        time.sleep(0.3)
        self.take.rename(self.cluster.folder / "away")
        last = self.stop(recorder)
        self.assertGreater(numbers_in(self.take / "cam.2.mp4")[-1], last)

    def test_a_clock_that_is_set_back_while_no_node_answers_does_not_move_the_start(self) -> None:
        self.roll(Camera("cam"))
        for node in self.cluster.nodes.values():
            node.send_signal(signal.SIGSTOP)
        step_at = time.time() + 8
        self.studio.shell("exec framealign record --to take cam",
                          preloading("shifted_clocks", wall_shift_s=3600, wall_step_at_s=step_at, wall_step_s=-3600))
        wait_until((self.take / "record.state").exists, "it waits for the nodes")
        asked = self.studio.number_now()
        time.sleep(max(step_at + 1 - time.time(), 0))
        for node in self.cluster.nodes.values():
            node.send_signal(signal.SIGCONT)
        self.wait_until_it_grows(self.take / "cam.mp4")
        self.assertLessEqual(numbers_in(self.take / "cam.mp4")[0], asked)

    def test_copies_of_a_folder_get_a_hold_each(self) -> None:
        self.roll(Camera("cam"))
        recorder = self.record("cam")
        self.wait_until_it_grows(self.take / "cam.mp4")
        self.stop(recorder)
        for copy, name in (("namesake", "record"), ("safety", "safety")):
            self.studio.shell(f"cp -r take {copy}").wait(PATIENCE)
            self.studio.shell(f"exec framealign record --to {copy} --name {name} cam")
        self.record("cam")
        wait_until(lambda: len(self.cluster.status()["holds"]) == 3, "each has a hold")

    def test_a_full_disk_leaves_a_file_that_plays_and_goes_on(self) -> None:
        self.roll(Camera("cam", audio=True))
        limit_kb, file = 150, self.take / "cam.mp4"
        full = self.studio.shell(
            f"trap '' XFSZ; ulimit -f {limit_kb}; exec framealign record --to take cam 2>/dev/null",
            preloading("full_disk"))
        self.assertEqual(full.wait(PATIENCE), 2)
        self.assertLess(file.stat().st_size, limit_kb * 1024)
        first = numbers_in(file)[0]
        recorder = self.record("cam")
        self.wait_until_it_grows(file)
        self.assert_has_each_once(file, first, self.stop(recorder))

    def test_a_disk_that_is_slow_to_sync_keeps_up_with_many_files(self) -> None:
        cameras = [Camera(f"cam-{number}") for number in range(6)]
        self.roll(*cameras)
        slow = preloading("sync_log", sync_log=self.cluster.folder / "syncs", sync_delay_ms=500)
        recorder = self.studio.shell("exec framealign record --to take 'cam-*'", slow)
        self.wait_until_it_grows(self.take / "cam-0.mp4", 5)
        self.stop(recorder)

    def test_sound_that_the_key_lacks_fails_the_command_unless_it_is_unwanted(self) -> None:
        self.roll(Camera("cam", audio=True))
        key = self.cluster.run("key", "issue", "desk", "--role", "output", "--cameras", "cam").stdout.strip()
        for folder, words, code in ("named", "cam", 2), ("matched", "'c*'", 2), ("mute", "--no-audio 'c*'", 0):
            recorder = self.studio.shell(f"exec framealign record --key {key} --to {folder} {words}")
            self.wait_until_it_grows(self.cluster.folder / folder / "cam.mp4")
            self.studio.signal(recorder, signal.SIGTERM)
            self.assertEqual(recorder.wait(PATIENCE), code, folder)

    def test_sound_may_be_named(self) -> None:
        self.roll(Camera("cam", audio=True))
        both = self.record("cam cam.audio")
        alone = self.studio.shell("exec framealign record --to alone cam.audio")
        self.wait_until_it_grows(self.take / "cam.mp4", 3)
        self.stop(both)
        self.stop(alone)
        self.assertGreater(sound_frames_in(self.take / "cam.mp4"), 100)
        self.assertGreater(sound_frames_in(self.cluster.folder / "alone/cam%2Eaudio.mp4"), 100)

    def test_a_pattern_takes_a_camera_that_turns_up_late_from_its_first_frame(self) -> None:
        early, late = Camera("cam-early"), Camera("cam-late", "udp", mistakes={"-b:v 500k": "-b:v 30k"})
        self.studio.start_exposing([early, late])
        for camera in early, late:
            self.studio.start_ingest(camera)
            wait_until(lambda: "waiting for a keyframe" in self.studio.log_of(camera.name), "it listens")
        self.studio.start_encoder(early)
        recorder = self.record("'cam-*'")
        self.wait_until_it_grows(self.take / "cam-early.mp4")
        self.studio.signal(self.studio.ingests[late.name], signal.SIGSTOP)
        self.studio.start_encoder(late)
        held_from = self.studio.number_now()
        time.sleep(8)
        self.studio.signal(self.studio.ingests[late.name], signal.SIGCONT)
        self.wait_until_it_grows(self.take / "cam-late.mp4")
        self.stop(recorder)
        self.assertLess(numbers_in(self.take / "cam-late.mp4")[0], held_from + 2 * FPS)

    def test_a_take_that_ends_while_a_machine_is_silent_waits_for_a_camera_that_began_there(self) -> None:
        booth = self.studio.shell("exec framealign agent --name booth --socket booth.sock")
        wait_until((self.cluster.folder / "booth.sock").exists, "the second agent listens")
        well, late = Camera("cam-well"), Camera("cam-late", machine=Machine(self.cluster.folder / "booth.sock"))
        other = Camera("other", machine=late.machine)
        self.studio.start_exposing([well, other, late])
        for camera in well, other, late:
            self.studio.start_ingest(camera)
            wait_until(lambda: "waiting for a keyframe" in self.studio.log_of(camera.name), "it listens")
        self.studio.start_encoder(well)
        self.studio.start_encoder(other)
        self.studio.wait_until_aligned([well.name, other.name])
        self.write_show("take")
        gateway = self.start_gateway()
        self.wait_until_it_grows(self.take / "cam-well.mp4")
        self.studio.signal(booth, signal.SIGSTOP)
        self.studio.start_encoder(late)
        time.sleep(3)
        self.write_show("next")
        gateway.send_signal(signal.SIGHUP)
        time.sleep(10)
        self.assertEqual(len(processes_under(gateway.pid)), 2)
        self.studio.signal(booth, signal.SIGCONT)
        wait_until(lambda: len(processes_under(gateway.pid)) == 1, "the old recorder has ended")
        self.assertGreater(len(numbers_in(self.take / "cam-late.mp4")), FPS)
        start = subprocess.check_output(["ffprobe", "-v", "fatal", "-select_streams", "v", "-show_entries",
                                         "stream_tags=timecode", "-of", "csv=p=0", self.take / "cam-late.mp4"])
        rows = [row.split(",") for row in (self.take / "gaps.csv").read_text().splitlines()]
        # Any frames whose times had to be guessed are its first, and none is missing.
        self.assertIn([row[1:2] + row[3:5] for row in rows if row[0] == '"cam-late"'],
                      ([], [[start.decode().strip(",\n"), "yes", "unsynced"]]))

    def test_a_take_that_waits_for_a_silent_machine_does_not_run_on(self) -> None:
        booth = self.studio.shell("exec framealign agent --name booth --socket booth.sock")
        wait_until((self.cluster.folder / "booth.sock").exists, "the second agent listens")
        self.roll(Camera("cam"), Camera("other", machine=Machine(self.cluster.folder / "booth.sock")))
        recorder = self.record("'cam*'")
        self.wait_until_it_grows(self.take / "cam.mp4")
        self.studio.signal(booth, signal.SIGSTOP)
        time.sleep(3)
        recorder.terminate()
        end = self.studio.number_now()
        time.sleep(4)
        self.studio.signal(booth, signal.SIGCONT)
        self.assertEqual(recorder.wait(PATIENCE), 0)
        self.assertAlmostEqual(numbers_in(self.take / "cam.mp4")[-1], end, delta=2 * FPS)

    def write_show(self, to: str) -> None:
        (self.cluster.folder / "show.toml").write_text(
            f'[[output]]\nname = "iso"\nmachine = "truck"\nrun = "record"\nto = "{to}"\ncameras = ["cam-*"]\n')

    def start_gateway(self) -> "subprocess.Popen[str]":
        return self.cluster.start(self.cluster.program, "gateway", "--name", "truck", "--listen",
                                  f"unix:{self.cluster.folder}/g")

    def test_an_old_take_reaches_the_new_one_though_a_machine_is_silent_and_the_gateway_dies(self) -> None:
        booth = self.studio.shell("exec framealign agent --name booth --socket booth.sock")
        wait_until((self.cluster.folder / "booth.sock").exists, "the second agent listens")
        self.roll(Camera("cam-well"), Camera("cam-silent", machine=Machine(self.cluster.folder / "booth.sock")))
        self.write_show("take")
        gateway = self.start_gateway()
        file = self.take / "cam-well.mp4"
        self.wait_until_it_grows(file)
        self.studio.signal(booth, signal.SIGSTOP)
        time.sleep(3)
        last = self.studio.number_now()
        self.write_show("next")
        gateway.send_signal(signal.SIGHUP)
        time.sleep(3)
        gateway.kill()
        gateway.wait()
        gateway = self.start_gateway()
        self.studio.signal(booth, signal.SIGCONT)
        self.wait_until_it_grows(self.cluster.folder / "next/cam-well.mp4", 2)
        self.stop(gateway)
        numbers = numbers_in(file)
        self.assert_has_each_once(file, numbers[0], max(last, numbers_in(self.cluster.folder / "next/cam-well.mp4")[0]))

    def test_an_old_take_goes_on_until_a_new_one_can_start(self) -> None:
        self.roll(Camera("cam-1"))
        self.write_show("take")
        gateway = self.start_gateway()
        self.wait_until_it_grows(self.take / "cam-1.mp4")
        obstacle = self.cluster.folder / "next/other"
        obstacle.parent.mkdir()
        obstacle.touch()
        self.write_show("next")
        gateway.send_signal(signal.SIGHUP)
        time.sleep(5)
        obstacle.unlink()
        self.wait_until_it_grows(self.cluster.folder / "next/cam-1.mp4")
        wait_until(lambda: len(processes_under(gateway.pid)) == 1, "the old recorder has ended")
        self.stop(gateway)
        self.assertGreaterEqual(numbers_in(self.take / "cam-1.mp4")[-1],
                                numbers_in(self.cluster.folder / "next/cam-1.mp4")[0])

    def test_a_large_clip_keeps_sound_that_starts_late_in_the_same_file(self) -> None:
        # Encoded beforehand, since a lossless encoder falls behind on a busy machine.
        encoder = self.studio.shell(
            f"{' '.join(FFMPEG)} -v fatal -f lavfi -i color=s=640x360:r=30,noise=alls=100:allf=t -frames:v 30 "
            "-c:v libx264 -preset ultrafast -qp 0 -g 30 second.mp4")
        self.assertEqual(encoder.wait(PATIENCE), 0)
        self.studio.punctual = True
        camera = Camera("cam")
        self.roll(camera)
        start = datetime.now().strftime("%H:%M:%S.%f")
        heavy = self.studio.shell(
            f"{' '.join(FFMPEG)} -v fatal -re -stream_loop 19 -i second.mp4 -c copy -f mpegts - | "
            "framealign ingest heavy --declared-delay-ms 100 2>/dev/null")
        self.assertEqual(heavy.wait(PATIENCE), 0)
        self.studio.signal(self.studio.encoders["cam"], signal.SIGKILL)
        time.sleep(0.5)
        camera.audio = True
        self.studio.start_encoder(camera)
        wait_until(lambda: any(row["name"] == "cam.audio" and row["state"] == "on_air"
                               for row in self.cluster.status()["cameras"]), "the sound is on air")
        time.sleep(6)  # A clip may leave out sound that began in its last 5 s.
        clip = self.cluster.folder / "clip"
        clipped = self.cluster.run("clip", "cam", "heavy", "--to", str(clip), "--start", start, "--end",
                                   datetime.now().strftime("%H:%M:%S.%f"))
        self.assertEqual(clipped.returncode, 0, clipped.stderr)
        self.assertGreater((clip / "heavy.mp4").stat().st_size, 256 << 20)
        self.assertEqual({file.name for file in clip.iterdir()},
                         {"cam.mp4", "heavy.mp4", "gaps.csv", "half-frames.tsv"})
        self.assertGreater(sound_frames_in(clip / "cam.mp4"), 100)


if __name__ == "__main__":
    unittest.main()
