"""A show file's recordings go on, and are finished, whatever is reloaded or restarted."""
import os
import signal
import tempfile
import time
import unittest
from pathlib import Path

from cluster import PATIENCE, Cluster, processes_under, wait_until
from studio import FPS, Camera, Machine, Studio, fragments_in, numbers_in, preloading


class ShowRecordingsTest(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(Cluster(ring_gb=0.3))
        self.cluster.environment["XDG_STATE_HOME"] = str(self.cluster.folder)
        self.studio = Studio(self.cluster)
        self.file = self.cluster.folder / "take/cam.mp4"

    def roll(self, *cameras: Camera) -> None:
        self.studio.roll(cameras)
        self.studio.wait_until_aligned([camera.name for camera in cameras])

    def write_show(self, to: str, more: str = "") -> None:
        (self.cluster.folder / "show.toml").write_text(
            f'[[output]]\nname = "iso"\nmachine = "truck"\nrun = "record"\nto = "{to}"\ncameras = ["cam*"]\n{more}')

    def start_gateway(self) -> None:
        self.gateway = self.cluster.start(self.cluster.program, "gateway", "--name", "truck", "--listen",
                                          f"unix:{self.cluster.folder}/g")

    def stop_gateway(self) -> None:
        self.gateway.terminate()
        self.gateway.wait(PATIENCE)

    def begin_recording(self) -> None:
        self.write_show("take")
        self.start_gateway()
        self.wait_until_it_has(self.file, self.studio.number_now())

    def wait_until_it_has(self, file: Path, number: int) -> None:
        wait_until(lambda: file.exists() and max(numbers_in(file), default=0) >= number, f"{file.name} has {number}")

    def has_noted_an_edit(self) -> bool:
        return any(self.cluster.folder.rglob("*.wishes"))

    def wait_for_problem(self, text: str) -> None:
        wait_until(lambda: text in str(self.cluster.status()["problems"]), f"status says {text}")

    def block_next_folder(self) -> None:
        (self.cluster.folder / "next").mkdir()
        (self.cluster.folder / "next/other").touch()
        self.write_show("next")

    def test_an_old_take_stands_in_for_one_that_cannot_start_through_a_restart(self) -> None:
        self.roll(Camera("cam"))
        self.begin_recording()
        self.block_next_folder()
        self.gateway.send_signal(signal.SIGHUP)
        self.wait_until_it_has(self.file, self.studio.number_now() + 3 * FPS)
        self.stop_gateway()
        self.start_gateway()
        self.wait_until_it_has(self.file, self.studio.number_now() + 4 * FPS)

    def test_a_take_that_ended_with_its_gateway_stays_ended(self) -> None:
        self.roll(Camera("cam"))
        self.begin_recording()
        self.stop_gateway()
        written = fragments_in(self.file)
        self.block_next_folder()
        self.start_gateway()
        time.sleep(8)
        self.assertEqual(fragments_in(self.file), written)

    def assert_ends_safe_with_one_hold(self) -> None:
        wait_until(lambda: len(self.cluster.status()["holds"]) == 1, "one hold is left")
        self.studio.signal(self.studio.encoders["cam"], signal.SIGTERM)
        self.studio.signal(self.studio.ingests["cam"], signal.SIGTERM)
        finished = self.cluster.run("finish", "--timeout", "25")
        self.assertEqual(finished.returncode, 0, finished.stdout)

    def assert_next_day_follows_on(self, old: str, new: str) -> None:
        self.roll(Camera("cam"))
        self.begin_recording()
        self.wait_until_it_has(self.file, self.studio.number_now() + 4 * FPS)
        self.stop_gateway()
        self.file.parent.rename(self.cluster.folder / old)
        time.sleep(4)
        self.write_show(new)
        self.start_gateway()
        self.wait_until_it_has(self.cluster.folder / new / "cam.mp4", self.studio.number_now())
        first, second = (numbers_in(self.cluster.folder / each / "cam.mp4") for each in (old, new))
        self.assertIn(second[0], range(first[0] + FPS, first[-1] + 2))
        self.assert_ends_safe_with_one_hold()

    def test_the_next_days_folder_begins_where_the_last_stops(self) -> None:
        self.assert_next_day_follows_on("take", "next")

    def test_so_it_does_if_the_last_has_gone_to_an_archive(self) -> None:
        self.assert_next_day_follows_on("archive", "next")

    def test_so_does_a_folder_that_has_been_emptied(self) -> None:
        self.assert_next_day_follows_on("archive", "take")

    def write_recordings(self, **cameras: str) -> None:
        (self.cluster.folder / "show.toml").write_text("".join(
            f'[[output]]\nname = "{to}"\nmachine = "truck"\nrun = "record"\nto = "{to}"\ncameras = {each.split()}\n'
            for to, each in cameras.items()))

    def assert_side_loses_nothing(self, old: str, new: str, **cameras: str) -> None:
        self.roll(Camera("cam"), Camera("side"))
        self.start_gateway()
        self.wait_until_it_has(self.file, self.studio.number_now())
        self.wait_until_it_has(self.cluster.folder / old / "side.mp4", self.studio.number_now() + 3 * FPS)
        self.stop_gateway()
        (self.cluster.folder / old).rename(self.cluster.folder / "archive")
        time.sleep(4)
        self.write_recordings(**cameras)
        self.start_gateway()
        self.wait_until_it_has(self.cluster.folder / new / "side.mp4", self.studio.number_now())
        wait_until(lambda: len(self.cluster.status()["holds"]) == len(cameras), "only their holds are left")
        numbers = {each for file in self.cluster.folder.glob("*/side.mp4") for each in numbers_in(file)}
        self.assertEqual(set(range(min(numbers), max(numbers))) - numbers, set())

    def test_a_camera_that_is_split_out_of_an_emptied_folder_loses_nothing(self) -> None:
        self.write_recordings(take="cam side")
        self.assert_side_loses_nothing("take", "other", take="cam", other="side")

    def test_nor_does_one_that_is_merged_into_a_new_recording(self) -> None:
        self.write_recordings(take="cam", other="s*")
        self.assert_side_loses_nothing("other", "both", both="cam side")

    def test_a_take_that_comes_and_goes_while_no_node_answers_is_recorded(self) -> None:
        self.roll(Camera("cam"))
        for node in self.cluster.nodes.values():
            node.send_signal(signal.SIGSTOP)
        self.write_show("take")
        self.start_gateway()
        wait_until(self.has_noted_an_edit, "it waits for the nodes")
        time.sleep(2)
        last = self.studio.number_now()
        (self.cluster.folder / "show.toml").write_text("# nothing\n")
        self.gateway.send_signal(signal.SIGHUP)
        time.sleep(3)
        for node in self.cluster.nodes.values():
            node.send_signal(signal.SIGCONT)
        self.wait_until_it_has(self.file, last)

    def remove_with_its_folder(self) -> None:
        self.file.parent.rename(self.cluster.folder / "away")
        (self.cluster.folder / "show.toml").write_text("# nothing\n")
        self.start_gateway()

    def test_a_whole_take_that_is_archived_and_removed_leaves_no_hold(self) -> None:
        self.roll(Camera("cam"))
        self.begin_recording()
        self.stop_gateway()
        self.remove_with_its_folder()
        wait_until(lambda: not self.cluster.status()["holds"], "no hold is left")

    def test_a_removed_take_that_is_behind_gets_the_rest_though_its_folder_has_gone(self) -> None:
        self.roll(Camera("cam"))
        self.begin_recording()
        self.gateway.kill()
        time.sleep(2)
        last = self.studio.number_now()
        self.remove_with_its_folder()
        self.wait_until_it_has(self.file, last)
        wait_until(lambda: not self.cluster.status()["holds"], "no hold is left")
        numbers = {*numbers_in(self.cluster.folder / "away/cam.mp4"), *numbers_in(self.file)}
        self.assertEqual(set(range(min(numbers), last)) - numbers, set())

    def test_a_copy_of_a_folder_leaves_the_originals_hold(self) -> None:
        self.roll(Camera("cam"))
        recorder = self.studio.shell("exec framealign record --to original --name original 'cam*'")
        self.wait_until_it_has(self.cluster.folder / "original/cam.mp4", self.studio.number_now())
        wait_until(lambda: self.cluster.status()["holds"], "it has a hold")
        self.studio.signal(recorder, signal.SIGKILL)
        self.studio.shell("cp -r original take").wait(PATIENCE)
        self.begin_recording()
        self.wait_until_it_has(self.file, self.studio.number_now() + 4 * FPS)
        self.assertEqual(len(self.cluster.status()["holds"]), 2)

    def test_but_a_folder_that_is_carried_over_under_its_name_leaves_none(self) -> None:
        self.roll(Camera("cam"))
        recorder = self.studio.shell("exec framealign record --to original --name iso 'cam*'")
        self.wait_until_it_has(self.cluster.folder / "original/cam.mp4", self.studio.number_now())
        wait_until(lambda: self.cluster.status()["holds"], "it has a hold")
        self.studio.signal(recorder, signal.SIGKILL)
        self.studio.shell("cp -r original take").wait(PATIENCE)
        self.begin_recording()
        self.assert_ends_safe_with_one_hold()

    def test_what_a_used_folder_cannot_take_on_is_still_held(self) -> None:
        self.roll(Camera("cam"))
        self.block_next_folder()
        self.start_gateway()
        wait_until(lambda: self.cluster.status()["holds"], "it is registered")
        time.sleep(5)
        recorder = self.studio.shell("exec framealign record --to take 'cam*'")
        self.wait_until_it_has(self.file, self.studio.number_now())
        self.studio.signal(recorder, signal.SIGTERM)
        recorder.wait(PATIENCE)
        self.write_show("take")
        self.gateway.send_signal(signal.SIGHUP)
        self.wait_until_it_has(self.file, self.studio.number_now())
        wait_until(lambda: "recorder iso has ended, and lacks" in self.cluster.run("finish", "--timeout", "0").stdout,
                   "`finish` names it")

    def test_a_take_that_is_caught_up_by_hand_is_still_owed_the_rest(self) -> None:
        self.roll(Camera("cam"))
        self.begin_recording()
        self.stop_gateway()
        recorder = self.studio.shell("exec framealign record --to take 'cam*'")
        self.wait_until_it_has(self.file, self.studio.number_now())
        self.studio.signal(recorder, signal.SIGTERM)
        recorder.wait(PATIENCE)
        self.assertEqual(len(self.cluster.status()["holds"]), 1)

    def test_a_take_that_is_turned_on_while_no_node_answers_keeps_that_start_through_a_restart(self) -> None:
        self.roll(Camera("cam"))
        self.begin_recording()
        self.write_show("take", "off = true\n")
        self.gateway.send_signal(signal.SIGHUP)
        wait_until(lambda: not self.cluster.status()["holds"], "its hold has ended")
        wait_until(lambda: not any("record" in each for each in processes_under(self.gateway.pid).values()), "it ends")
        for node in self.cluster.nodes.values():
            node.send_signal(signal.SIGSTOP)
        self.assertFalse(self.has_noted_an_edit())
        self.write_show("take")
        self.gateway.send_signal(signal.SIGHUP)
        wait_until(self.has_noted_an_edit, "it has noted its start")
        first = self.studio.number_now()
        time.sleep(4)
        self.stop_gateway()
        self.start_gateway()
        for node in self.cluster.nodes.values():
            node.send_signal(signal.SIGCONT)
        wait_until(lambda: any(first in numbers_in(each) for each in self.file.parent.glob("*.mp4")), "it has that")

    def test_a_renamed_recording_leaves_no_hold(self) -> None:
        self.roll(Camera("cam"))
        self.begin_recording()
        show = self.cluster.folder / "show.toml"
        show.write_text(show.read_text().replace("iso", "main"))
        self.gateway.send_signal(signal.SIGHUP)
        self.wait_until_it_has(self.file, self.studio.number_now() + 6 * FPS)
        self.assert_ends_safe_with_one_hold()

    def test_nor_does_it_leave_its_old_name_missing_if_a_machine_is_silent(self) -> None:
        booth = self.studio.shell("exec framealign agent --name booth --socket booth.sock")
        wait_until(lambda: "booth" in self.cluster.run("finish", "--timeout", "0").stdout, "the nodes know of it")
        self.roll(Camera("cam"))
        self.begin_recording()
        self.studio.signal(booth, signal.SIGSTOP)
        show = self.cluster.folder / "show.toml"
        show.write_text(show.read_text().replace("iso", "main"))
        self.gateway.send_signal(signal.SIGHUP)
        wait_until(lambda: [hold["name"] for hold in self.cluster.status()["holds"]] == ["main"], "it has gone on")
        self.studio.signal(booth, signal.SIGCONT)
        self.assert_ends_safe_with_one_hold()

    # A link that goes stands for a mount that goes: the path then leads to another device.
    def test_a_take_that_is_replaced_while_its_disk_is_unmounted_ends_then(self) -> None:
        disk, away = self.cluster.folder / "disk", self.cluster.folder / "away"
        disk.symlink_to(self.enterContext(tempfile.TemporaryDirectory(dir="/dev/shm")))
        if disk.stat().st_dev == self.cluster.folder.stat().st_dev:
            self.skipTest("it needs two file systems")
        self.roll(Camera("cam"))
        self.write_show("disk/take")
        self.start_gateway()
        self.wait_until_it_has(disk / "take/cam.mp4", self.studio.number_now())
        disk.rename(away)
        self.write_show("take")
        self.gateway.send_signal(signal.SIGHUP)
        self.wait_until_it_has(self.file, self.studio.number_now())
        self.wait_until_it_has(self.file, self.studio.number_now() + 15 * FPS)
        mounted = self.studio.number_now()
        away.rename(disk)
        self.assert_ends_safe_with_one_hold()
        self.assertLess(max(numbers_in(disk / "take/cam.mp4")), mounted - 2 * FPS)

    def test_a_new_format_in_the_same_folder_is_refused_and_the_recording_goes_on(self) -> None:
        self.roll(Camera("cam"))
        self.begin_recording()
        self.write_show("take", 'format = "mov"\n')
        self.gateway.send_signal(signal.SIGHUP)
        self.wait_for_problem("give it a new `to`")
        self.wait_until_it_has(self.file, self.studio.number_now())

    def test_so_it_is_while_the_recorder_is_being_restarted(self) -> None:
        self.roll(Camera("cam"))
        self.begin_recording()
        os.kill(next(each for each, words in processes_under(self.gateway.pid).items() if "record" in words),
                signal.SIGKILL)
        self.write_show("take", 'format = "mov"\n')
        time.sleep(0.5)
        self.gateway.send_signal(signal.SIGHUP)
        self.wait_for_problem("give it a new `to`")
        self.wait_until_it_has(self.file, self.studio.number_now())

    def test_a_wrong_format_that_was_taken_can_be_mended(self) -> None:
        self.roll(Camera("cam"))
        self.begin_recording()
        (self.cluster.folder / "show.toml").write_text("# nothing\n")
        self.gateway.send_signal(signal.SIGHUP)
        wait_until(lambda: not any("record" in each for each in processes_under(self.gateway.pid).values()), "it ends")
        time.sleep(1)
        self.write_show("take", 'format = "mov"\n')
        self.gateway.send_signal(signal.SIGHUP)
        self.wait_for_problem("other cameras or options")
        self.write_show("take")
        self.gateway.send_signal(signal.SIGHUP)
        self.wait_until_it_has(self.file, self.studio.number_now())

    def test_a_take_that_is_behind_is_finished_though_the_show_is_now_empty(self) -> None:
        booth = self.studio.shell("exec framealign agent --name booth --socket booth.sock")
        wait_until((self.cluster.folder / "booth.sock").exists, "the second agent listens")
        self.roll(Camera("cam"), Camera("cam-silent", machine=Machine(self.cluster.folder / "booth.sock")))
        self.begin_recording()
        self.studio.signal(booth, signal.SIGSTOP)
        time.sleep(3)
        last = self.studio.number_now()
        (self.cluster.folder / "show.toml").write_text("# nothing\n")
        self.gateway.send_signal(signal.SIGHUP)
        time.sleep(3)
        recorders = processes_under(self.gateway.pid)
        self.gateway.kill()
        wait_until(lambda: not any(Path(f"/proc/{each}/fd/0").exists() for each in recorders), "they have gone too")
        self.start_gateway()
        self.studio.signal(booth, signal.SIGCONT)
        self.wait_until_it_has(self.file, last)

    def test_finish_waits_for_a_recorder_that_reads_to_the_end_and_cannot_write(self) -> None:
        self.roll(Camera("cam"))
        self.studio.shell("trap '' XFSZ; ulimit -f 150; while :; do framealign record --to take cam; done 2>refusals",
                          preloading("full_disk"))
        refusals = self.cluster.folder / "refusals"
        wait_until(lambda: self.file.exists() and "No space" in refusals.read_text(), "its disk is full")
        self.studio.signal(self.studio.encoders["cam"], signal.SIGTERM)
        self.studio.signal(self.studio.ingests["cam"], signal.SIGTERM)
        finished = self.cluster.run("finish", "--timeout", "15")
        self.assertEqual(finished.returncode, 1, finished.stdout)
        self.assertRegex(finished.stdout, r"NOT safe yet:\n +recorder record")


if __name__ == "__main__":
    unittest.main()
