"""Two routers carry one replay, and either dies in the middle of it. Stock ffmpeg reads each."""
import signal
import time
import unittest
from contextlib import ExitStack
from itertools import pairwise

from cluster import Cluster, wait_until
from control import Api, ReplayShow
from numbered_loops import LOOP_FRAMES
from studio import FPS
from switcher import TICKS_PER_FRAME, Decoder, Router

CAMERAS = {"wide": "h264", "goal": "h264-b", "crane": "h264", "wide.audio": "adts"}


class PairTest(unittest.TestCase):
    cluster: Cluster
    show: ReplayShow
    api: Api

    @classmethod
    def setUpClass(cls) -> None:
        cls.cluster = cls.enterClassContext(Cluster())
        cls.show = ReplayShow(cls.cluster, CAMERAS, "--destination replay=wide --destination program=wide",
                              as_a_pair=True)
        cls.api = cls.show.api
        cls.show.wait_for_history(3)

    def start_reader(self, router: Router, destination: str = "replay") -> Decoder:
        lasting, self.cluster.cleanup = self.cluster.cleanup, self.enterContext(ExitStack())
        reader = Decoder(self.show.stage.studio, router.url(destination))
        self.cluster.cleanup = lasting
        reader.wait_for(FPS // 4)
        return reader

    def wait_for_camera(self, reader: Decoder, camera: str) -> None:
        wait_until(lambda: self.show.seen_by(reader)[-1][0] == camera, f"{camera} shows")
        reader.wait_for(FPS // 2)

    def by_stamp(self, reader: Decoder) -> dict[int, tuple[str, int]]:
        return {picture.pts: self.show.shown_by(picture.number) for picture in reader.stamped()}

    def assert_alike(self, one: Decoder, other: Decoder, cameras: set[str]) -> None:
        """While both ran, they had the same stamps, and the same exposure at each."""
        both = [self.by_stamp(one), self.by_stamp(other)]
        first, last = max(min(each) for each in both), min(max(each) for each in both)
        shared = [{pts: shown for pts, shown in each.items() if first <= pts <= last} for each in both]
        self.assertEqual(shared[0], shared[1])
        self.assertEqual({camera for camera, _ in shared[0].values()}, cameras)

    def lose_a_router(self, victim: Router, survivor: Router, how: signal.Signals) -> None:
        self.addCleanup(self.api.order, "live")
        doomed, reader = self.start_reader(victim), self.start_reader(survivor)
        self.api.order("cue", camera="goal", at=-2.5, speed=0.5, play=True)
        self.wait_for_camera(doomed, "goal")
        victim.process.send_signal(how)
        reader.wait_for(FPS // 2)
        began = time.monotonic()
        self.api.order("angle", camera="crane")
        took = time.monotonic() - began
        print(f"after {how.name}, the next order took {took:.3f} s")
        self.wait_for_camera(reader, "crane")
        victim.process.kill()
        victim.process.wait()
        victim.start()
        returned = self.start_reader(victim)
        returned.wait_for(FPS // 2)

        self.assert_alike(doomed, reader, {"wide", "goal"})
        self.assert_alike(returned, reader, {"crane"})
        pictures = self.by_stamp(reader)
        self.assertEqual({round((after - before) / TICKS_PER_FRAME) for before, after in pairwise(pictures)}, {1})
        replay = [number for camera, number in pictures.values() if camera != "wide"]
        self.assertEqual(replay, [(replay[0] + slot // 2) % LOOP_FRAMES for slot in range(len(replay))])
        self.assertEqual(reader.log.read_text(), "")
        self.assertLess(took, 1)

    def test_a_destination_that_was_never_routed_asks_for_no_unknown_camera(self) -> None:
        self.assertEqual([each["text"] for each in self.cluster.status()["problems"]
                          if each["cause"] == "unknown_camera"], [])

    # The desk begins with the first router, and stays with one until it fails. So each victim has taken the cue.
    def test_a_replay_at_half_speed_outlasts_either_router(self) -> None:
        first, second = self.show.routers
        with self.subTest("the first is killed"):
            self.lose_a_router(first, second, signal.SIGKILL)
        self.doCleanups()
        with self.subTest("the second loses its machine"):
            self.lose_a_router(second, first, signal.SIGSTOP)  # it closes nothing

    def test_a_route_at_one_is_cut_at_both_on_one_picture_and_reaches_one_that_was_down(self) -> None:
        first, second = self.show.routers
        readers = [self.start_reader(router, "program") for router in (first, second)]
        routed = second.route("program", "crane")
        self.assertEqual(routed.stdout, "program shows crane\n", routed.stderr)
        for reader in readers:
            self.wait_for_camera(reader, "crane")
        self.assert_alike(readers[0], readers[1], {"wide", "crane"})
        first.process.kill()
        first.process.wait()
        self.assertEqual(first.route("--at", second.at, "program", "goal").stdout, "program shows goal\n")
        first.start()
        self.assertEqual({camera for camera, _ in self.show.seen_by(self.start_reader(first, "program"))}, {"goal"})


if __name__ == "__main__":
    unittest.main()
