"""framealignsrc's pictures, among other elements."""
import time
import unittest

from cluster import Cluster
from gallery import Looped, Pipeline, Stage, compositor
from studio import take_precedence

PATTERN = "videotestsrc ! video/x-raw,width=16,height=16"


def beside_another_input(options: str) -> str:
    return (compositor(["plain"], "plain.audio", "").replace("black", "black sink_1::alpha=0") +
            f" videotestsrc {options} ! video/x-raw,width=16,height=16 ! mix.sink_1")


class SourcePicturesTest(unittest.TestCase):
    def setUp(self) -> None:
        take_precedence()
        self.cluster = self.enterContext(Cluster())
        cameras = [Looped("plain", 20), Looped("plain.audio", 40, "adts"), Looped("fields", 20, "h264-tff")]
        Stage(self.cluster, ppm=0).roll(cameras)

    def test_interlaced_pictures_say_so_except_to_a_compositor(self) -> None:
        mixer = Pipeline(self.cluster, compositor(["plain", "fields"], "plain.audio", ""))
        mixer.wait_until_aligned([0, 1])
        stream = self.cluster.folder / "stream"
        alone = Pipeline(self.cluster, f"""framealignsrc camera=fields ! tee name=t ! queue ! fakesink name=pictures
            t. ! queue ! gdppay ! filesink location={stream}""")
        alone.wait_until_aligned([0])
        self.assertEqual([mixer.quit(), alone.quit()], [0, 0])
        self.assertTrue(b"interlace-mode=(string)mixed" in stream.read_bytes())

    def test_pictures_and_sound_go_on_after_a_flushing_seek(self) -> None:
        self.go_on_after_a_seek("""videotestsrc ! fakesink sync=true
            framealignsrc camera=plain ! fakesink name=pictures sync=true
            framealignsrc camera=plain.audio ! fakesink name=sound sync=true""")

    def test_what_is_on_its_way_at_a_flushing_seek_holds_nothing_up(self) -> None:
        self.go_on_after_a_seek("""videotestsrc ! fakesink sync=true
            framealignsrc camera=plain ! queue ! fakesink name=pictures sync=true
            framealignsrc camera=plain.audio ! queue ! fakesink name=sound sync=true""")

    def test_a_picture_inside_a_slow_element_at_a_flushing_seek_holds_nothing_up(self) -> None:
        pipeline = Pipeline(self.cluster, """videotestsrc ! fakesink sync=true
            framealignsrc camera=plain ! identity sleep-time=200000 ! fakesink name=pictures sync=true""")
        pipeline.wait_until(lambda: len(pipeline.mixes) > 50, "it has played for 10 s")
        pipeline.tell("rewind")
        start, before = time.monotonic(), len(pipeline.mixes)
        pipeline.wait_until(lambda: len(pipeline.mixes) > before + 10, "the pictures go on")
        self.assertLess(time.monotonic() - start, 8)
        pipeline.tell("rewind")
        self.assertEqual(pipeline.quit(), 0)

    def test_a_flushing_seek_leaves_a_file_beside_the_screen_whole(self) -> None:
        stream = self.cluster.folder / "stream"
        self.go_on_after_a_seek(f"""framealignsrc camera=plain ! tee name=t ! queue ! fakesink name=pictures sync=true
            t. ! queue ! fakesink sync=true
            framealignsrc camera=plain.audio ! tee name=s ! queue ! fakesink name=sound sync=true
            s. ! queue ! filesink location={stream} videotestsrc ! fakesink sync=true""")
        self.assertGreater(stream.stat().st_size, 8 * 48000 * 4)

    def test_a_mix_goes_on_after_a_flushing_seek_of_its_other_input(self) -> None:
        self.go_on_after_a_seek(beside_another_input(""))

    def test_a_mix_does_not_run_ahead_while_its_other_input_is_slow_to_seek(self) -> None:
        pipeline = Pipeline(self.cluster, beside_another_input("name=slow_to_seek"))
        pipeline.wait_until_aligned([0], seconds=3)
        leads_ns = [0]

        def note_lead() -> bool:
            leads_ns.append(max(mix.time_ns for mix in pipeline.mixes) - time.monotonic_ns())
            return pipeline.mixes[-1].time_ns > until_ns

        for _ in range(4):
            pipeline.tell("rewind")
            until_ns = time.monotonic_ns() + 3 * 10**9
            pipeline.wait_until(note_lead, "the mix goes on")
            self.assertLess(max(leads_ns) / 1e9, 0.1, "the mix is ahead of the clock, and stands still for as long")
        pipeline.wait_until_aligned([0])
        self.assertEqual(pipeline.quit(), 0)

    def test_a_mixer_that_never_ends_its_seek_holds_up_no_other_branch(self) -> None:
        self.go_on_after_a_seek(f"""framealignsrc camera=plain ! tee name=t ! queue ! fakesink name=pictures sync=true
            t. ! queue ! valve drop=true ! compositor name=preview ! fakesink async=false {PATTERN} ! preview.
            framealignsrc camera=plain.audio ! fakesink name=sound""", ends=False)

    def test_two_mixers_of_one_source_go_on_after_a_seek_in_a_pause(self) -> None:
        pipeline = Pipeline(self.cluster, f"""framealignsrc camera=plain ! tee name=t
            t. ! queue ! compositor name=mix sink_1::alpha=0 ! video/x-raw,format=I420 !
            fakesink name=pictures sync=true
            t. ! queue ! compositor name=preview ! fakesink sync=true {PATTERN} ! mix. {PATTERN} ! preview.""")
        pipeline.wait_until(lambda: len(pipeline.mixes) > 200, "it plays")
        for word in ("pause", "seek", "play"):
            pipeline.tell(word)
            time.sleep(0.5)
        since_ns = time.monotonic_ns()
        pipeline.wait_until(lambda: sum(mix.is_aligned([0]) for mix in pipeline.since(since_ns)) > 60, "it goes on")

    def go_on_after_a_seek(self, description: str, ends: bool = True) -> None:
        pipeline = Pipeline(self.cluster, description)
        pipeline.wait_until_aligned([0], seconds=8)
        pipeline.tell("rewind")
        time.sleep(1)
        pipeline.read()
        pipeline.beeps.clear()
        start = time.monotonic()
        pipeline.wait_until_aligned([0])
        pipeline.wait_until(lambda: pipeline.beeps, "the sound is back")
        self.assertLess(time.monotonic() - start, 5)
        if ends:
            self.assertEqual(pipeline.quit(), 0)


if __name__ == "__main__":
    unittest.main()
