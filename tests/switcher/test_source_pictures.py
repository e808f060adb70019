"""framealignsrc's pictures, among other elements."""
import time
import unittest

from cluster import Cluster
from gallery import Looped, Pipeline, Stage, compositor
from studio import take_precedence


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
        pipeline = Pipeline(self.cluster, """videotestsrc ! fakesink sync=true
            framealignsrc camera=plain ! fakesink name=pictures sync=true
            framealignsrc camera=plain.audio ! fakesink name=sound sync=true""")
        pipeline.wait_until_aligned([0], seconds=8)
        pipeline.tell("rewind")
        time.sleep(1)
        pipeline.read()
        pipeline.beeps.clear()
        start = time.monotonic()
        pipeline.wait_until_aligned([0])
        pipeline.wait_until(lambda: pipeline.beeps, "the sound is back")
        self.assertLess(time.monotonic() - start, 5)
        self.assertEqual(pipeline.quit(), 0)


if __name__ == "__main__":
    unittest.main()
