"""An archive outlasts its cluster."""
import subprocess
import time
import unittest
from pathlib import Path

from selenium.webdriver.common.keys import Keys

from archived_show import ArchivedShow, clock_text
from browser import open_browser
from cluster import LIBRARY_PYTHON, Cluster, wait_until
from multiview import Desk, Multiview
from studio import FPS, free_port, numbers_in
from switcher import Decoder


class ArchiveTest(unittest.TestCase):
    def test_a_replay_of_what_the_rings_have_overwritten_plays_or_names_the_silent_archive(self) -> None:
        cluster = self.enterContext(Cluster())
        show = ArchivedShow(cluster)
        show.play({"left": "h264"})
        day = show.folder / "day"
        recorder = cluster.start(cluster.program, "record", "left", "--to", day, "--keep-ledger", "--rewind-s", "5")
        start = time.time() + 1
        show.wait_until_archived(day, start + 2)
        flood = cluster.start(*LIBRARY_PYTHON, Path(__file__).parents[1] / "support/made_up_cameras.py", "4", "300000")
        wait_until(lambda: cluster.status()["history_ms"] / 1e3 < time.time() - start - 8, "the rings have turned")
        flood.kill()
        replay = ["serve", "left", "--start", clock_text(start), "--end", clock_text(start + 0.5),
                  "--to", f"udp://127.0.0.1:{free_port()}"]
        show.must(*replay)
        recorder.kill()
        recorder.wait()
        self.assertIn("no answer from the archive", cluster.run(*replay).stderr)

    def test_a_folder_that_is_moved_while_it_records_is_followed_by_a_new_archive(self) -> None:
        show = ArchivedShow(self.enterContext(Cluster()))
        show.play({"left": "h264"})
        day, morning = show.folder / "day", show.folder / "morning"
        recorder = show.record(day, "--keep-ledger", "--rewind-s", "5")
        show.wait_until_archived(day, time.time() + 1)
        day.rename(morning)
        show.wait_until_archived(day, time.time() + 1)
        show.stop(recorder)
        for folder in (morning, day):
            self.assertIn("Every checksum is right", show.must("archive", folder, "--check"))

    def test_a_key_with_a_least_delay_is_refused_where_nothing_could_enforce_it(self) -> None:
        show = ArchivedShow(self.enterContext(Cluster()))
        key = show.must("key", "issue", "partner", "--role", "output", "--least-delay-s", "20").strip()
        refused = show.cluster.run("clip", "left", "--from", str(show.folder), "--key", key, "--last-s", "1", "--to",
                                   str(show.folder / "clip"))
        self.assertIn("least delay", refused.stderr)

    def test_with_every_node_wiped_it_gives_the_pictures_that_the_rings_gave(self) -> None:
        cluster = self.enterContext(Cluster())
        show = ArchivedShow(cluster)
        cameras = show.play({"left": "h264-b", "left.audio": "adts", "right": "h264"})
        day = show.folder / "day"
        recorder = show.record(day, "--keep-ledger", "--rewind-s", "5")
        show.wait_until_archived(day, time.time())
        start = time.time() + 1
        span = ["--start", clock_text(start), "--end", clock_text(start + 1)]
        from_rings = show.clip("rings", "left", "right", *span)
        self.assertGreater(len(from_rings["left.mp4"]), 1.5 * FPS)
        show.wait_until_archived(day, start + 1)
        wait_until((day / "archive/0000/0000002.frames").exists, "the pack that is damaged below is not the last")
        stopped = time.time()
        show.stop(recorder)
        cameras.kill()
        show.wipe_cluster()

        self.assertEqual(show.clip("alone", "left", "right", "--from", day, *span), from_rings)
        serve = cluster.start(cluster.program, "serve", "left", "--from", day, "--speed", "4", *span,
                              stdout=subprocess.PIPE)
        assert serve.stdout
        served = {picture.number for picture in Decoder(show.studio, "-", serve.stdout.fileno()).ended()}
        self.assertLessEqual(set(numbers_in(show.folder / "rings/left.mp4")[:FPS - 1]), served)

        multiview = Multiview(show.studio, f"--from {day}")
        opened = time.time()
        desk = Desk(self.enterContext(open_browser()), multiview.port)
        desk.sign_in(multiview.issue("editor"))
        wait_until(lambda: desk.look().tiles.keys() == {"left", "right"}, "the wall has the archive's cameras")
        desk.press(" ")
        for _ in range(round(time.time() - opened + stopped - start - 1)):
            desk.browser.switch_to.active_element.send_keys(Keys.SHIFT, Keys.ARROW_LEFT)
        wait_until(lambda: len(shown := desk.look().locked) == 2 and len(set(shown.values())) == 1, "both are in step")

        for name in cluster.ports:
            cluster.start_node(name)
        server = cluster.start(cluster.program, "archive", day, "--serve")
        wait_until(lambda: "has left, right" in cluster.run("serve", "absent", *span).stderr, "readers find it")
        self.assertEqual(show.clip("served", "left", "right", *span), from_rings)
        show.stop(server)

        self.assertIn("Every checksum is right", show.must("archive", day, "--check"))
        pack = day / "archive/0000/0000001.frames"
        pack.write_bytes(pack.read_bytes()[:-1])
        checked = cluster.run("archive", str(day), "--check")
        self.assertRegex(checked.stdout, rf"{pack} is damaged: frames \d+ to \d+ of right")
        self.assertEqual((checked.returncode, "costs 1 frames" in checked.stderr), (2, True))
        show.must("clip", "right", "--from", day, "--last-s", "30", "--to", show.folder / "damaged")
        self.assertIn(",lost,", (show.folder / "damaged/gaps.csv").read_text())


if __name__ == "__main__":
    unittest.main()
