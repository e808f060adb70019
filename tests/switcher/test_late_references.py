"""One picture in a hundred leaves its encoder 30 ms after it is due, in GOPs of a second."""
import time
import unittest
from collections import Counter
from itertools import groupby, pairwise

import framealign
from cluster import Cluster, wait_until
from gallery import Looped, Obs, Pipeline, Stage, Switcher, compositor, frames_between, framealign_source
from studio import FPS, take_precedence
from switcher import Decoder, Router

DELAY_MS, ENCODER_MS, TOO_LATE_MS = 300, 20, 30
ROUTERS_OWN_MS = 90  # SRT's latency, and a decoder's lead
NAMES = ["steady", "frail"]
SECONDS = 6


class LateReferenceTest(unittest.TestCase):
    cluster: Cluster
    stage: Stage

    @classmethod
    def setUpClass(cls) -> None:
        take_precedence()
        cls.cluster = cls.enterClassContext(Cluster())
        frail = Looped("frail", ENCODER_MS, "h264-long", hiccup_ms=DELAY_MS - ENCODER_MS + TOO_LATE_MS)
        cls.stage = Stage(cls.cluster, ppm=0)
        cls.stage.roll([Looped("steady", ENCODER_MS), Looped("steady.audio", 40, "adts"), frail])
        wait_until(lambda: [each["state"] for each in cls.cluster.status()["cameras"]] == ["on_air"] * 3, "all on air")

    def check_mix(self, switcher: Switcher) -> None:
        switcher.wait_until(lambda: sum(mix.is_aligned([0, 1]) for mix in switcher.mixes) > 2 * FPS, "both are shown")
        start_ns = time.monotonic_ns()
        switcher.wait_until(lambda: len(switcher.since(start_ns)) > SECONDS * FPS, "the show has run")
        mixes = switcher.since(start_ns)
        self.assertEqual(switcher.quit(), 0)
        # A damaged picture, or one that is shown late, would have another number than its neighbour.
        moves = [after for before, after in pairwise(mixes) if after.tiles[1] != before.tiles[1]]
        self.assertEqual([mix for mix in moves if not mix.is_aligned([0, 1])], [])
        lags = [frames_between(*mix.numbers([1, 0])) for mix in mixes]
        missed = Counter(max(lags_in_a_row) for is_behind, lags_in_a_row in groupby(lags, bool) if is_behind)
        print(f"{type(switcher).__name__}: pictures missed in a row, and how often: {dict(missed)}")
        self.assertGreaterEqual(missed.total(), 3)
        self.assertLess(max(missed), FPS / 6)

    def test_obs(self) -> None:
        self.check_mix(Obs(self.cluster, [framealign_source(name, delay_ms=DELAY_MS) for name in NAMES]))

    def test_gstreamer(self) -> None:
        self.check_mix(Pipeline(self.cluster, compositor(NAMES, "steady.audio", f"delay-ms={DELAY_MS}")))

    def test_the_routers_readers_lose_no_picture(self) -> None:
        router = Router(self.stage.studio, f"--delay-ms {DELAY_MS + ROUTERS_OWN_MS} --destination program=frail")
        reader = Decoder(self.stage.studio, router.url("program"))
        reader.wait_for(5 * FPS)
        steps = Counter(frames_between(before.number, after.number) for before, after in pairwise(reader.stamped()))
        self.assertEqual(list(steps), [1], steps)

    def test_python_gets_each_frame_once_and_only_if_it_asks(self) -> None:
        for asks in [True, False]:
            with framealign.Subscriber(["frail"], settings=str(self.cluster.settings), delay=DELAY_MS / 1e3,
                                       late_references=asks) as subscriber:
                groups = [next(group for group in subscriber if group.frames)]
                while not (groups[-1].frames and groups[-1].frames[0].seq > groups[0].frames[0].seq + 2 * FPS):
                    groups.append(next(iter(subscriber)))
            given = [frame.seq for group in groups[1:] for frame in group.late_references + group.frames]
            self.assertEqual(any(group.late_references for group in groups), asks)
            self.assertEqual(any(group.gaps for group in groups[1:]), not asks)
            if asks:
                self.assertEqual(given, list(range(given[0], given[-1] + 1)))
                self.assertEqual(given, [frame.seq for group in groups[1:] for frame in group.to_decode])


if __name__ == "__main__":
    unittest.main()
