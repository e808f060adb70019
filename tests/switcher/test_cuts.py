"""What OBS shows and plays when a source comes back on air, changes its camera, or is deinterlaced."""
import time
import unittest

from cluster import Cluster
from gallery import Looped, Obs, Stage, framealign_source
from numbered_loops import HouseSignal
from studio import FPS, take_precedence


class CutTest(unittest.TestCase):
    def setUp(self) -> None:
        take_precedence()
        self.cluster = self.enterContext(Cluster())
        self.stage = Stage(self.cluster, ppm=0)

    def test_a_camera_that_died_while_it_was_hidden_comes_back_with_its_reason(self) -> None:
        camera = self.stage.roll([Looped("cam", 20)])
        obs = Obs(self.cluster, [framealign_source("cam")])
        obs.wait_until_aligned([0])
        obs.change("cam", hidden=True)
        obs.wait_for_tile(0, "blank")
        camera.kill()
        obs.wait_for_words("cam", "it is sending no frames")
        time.sleep(1)
        start_ns = time.monotonic_ns()
        obs.change("cam", hidden=False)
        obs.wait_for_tile(0, "text")
        self.assertEqual([mix for mix in obs.since(start_ns) if mix.numbers([0])], [])

    def test_sound_stays_with_its_picture_through_changes_of_camera(self) -> None:
        self.stage.roll([Looped("one", 20), Looped("one.audio", 40, "adts")])
        self.stage.house = HouseSignal(self.stage.house.start_ns - 4 * 10**9, 0)  # by half a frame of sound too
        self.stage.roll([Looped("two", 20), Looped("two.audio", 40, "adts")])
        muted = [{**framealign_source(name), "muted": True} for name in ["one", "two"]]
        obs = Obs(self.cluster, [framealign_source("program", camera="one"), *muted])
        obs.wait_until_aligned([0, 1], seconds=3)
        for _ in range(3):
            for camera in ["two", "one"] * 6:
                obs.change("program", camera=camera)
            obs.wait_until_aligned([0, 1], seconds=3)
            self.assertLess(min(map(abs, obs.sound_lags_ms(obs.mixes[-3 * FPS:]))), 20)

    def test_every_deinterlacer_shows_the_same_exposure(self) -> None:
        self.stage.roll([Looped("cam", 20)])
        off, retro, linear_2x, yadif, yadif_2x = 0, 2, 6, 7, 8
        ways = [(off, 0), (retro, 0), (linear_2x, 0), (yadif, 0), (yadif, 1), (yadif_2x, 0), (yadif_2x, 1)]
        obs = Obs(self.cluster, [{**framealign_source(f"way-{mode}-{order}", camera="cam"), "deinterlace_mode": mode,
                                  "deinterlace_field_order": order} for mode, order in ways])
        obs.wait_until_aligned(range(len(ways)))


if __name__ == "__main__":
    unittest.main()
