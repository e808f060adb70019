"""framealignsrc's sound, as mixers and muxers take it."""
import re
import subprocess
import unittest
import wave
from itertools import pairwise
from pathlib import Path

import numpy
from cluster import Cluster
from gallery import Looped, Pipeline, Stage
from studio import FFMPEG, take_precedence

MONO = Looped("mic.audio", 40, "adts")
SOURCE = "framealignsrc name=mic camera=mic.audio"
PROBE = "audioconvert ! audio/x-raw,format=F32LE,channels=1 ! fakesink name=sound"
RATE = 48000


class SourceSoundTest(unittest.TestCase):
    def setUp(self) -> None:
        take_precedence()
        self.cluster = self.enterContext(Cluster())
        self.stage = Stage(self.cluster, ppm=0)

    def test_a_mixer_takes_it_and_a_file_keeps_its_channels_and_every_sample_of_a_break(self) -> None:
        camera = self.stage.roll([MONO])
        mixer = Pipeline(self.cluster, f"{SOURCE} ! audiomixer ! {PROBE}")
        mixer.wait_until(lambda: len(mixer.beeps) >= 2, "the mixer has sound")
        file = self.cluster.folder / "sound.wav"
        recorder = Pipeline(self.cluster, f"""{SOURCE} ! tee name=t ! queue ! {PROBE}
            t. ! queue ! audioconvert ! audio/x-raw,format=S16LE ! wavenc ! filesink location={file}""")
        recorder.wait_until(lambda: len(recorder.beeps) >= 2, "the file has sound")
        camera.kill()
        recorder.wait_for_words("mic", "does not come")
        self.stage.roll([MONO])
        recorder.beeps.clear()
        recorder.wait_until(lambda: len(recorder.beeps) >= 2, "the sound is back")
        self.assertEqual([mixer.quit(), recorder.quit()], [0, 0], [mixer.says, recorder.says])

        with wave.open(str(file)) as sound:
            self.assertEqual(sound.getnchannels(), 1)
            loud = numpy.flatnonzero(numpy.frombuffer(sound.readframes(sound.getnframes()), "<i2") > 8000)
        beeps = [after for before, after in pairwise(loud) if after > before + RATE / 2]
        seconds = (beeps[-1] - beeps[0]) / RATE
        self.assertAlmostEqual(seconds, round(seconds), delta=0.02)

    def test_the_manuals_recipe_gives_sound_its_true_time(self) -> None:
        manual = (Path(__file__).parents[2] / "docs/switchers.md").read_text()
        [(encoder, offset_ms)] = re.findall(r"wave=ticks ! (.*) ! framealignsink .*offset-ms=([\d.]+)", manual)
        adts = subprocess.check_output(
            f"gst-launch-1.0 -q audiotestsrc wave=square num-buffers=20 ! {encoder} ! audio/mpeg,stream-format=adts ! "
            "fdsink".split(), env={**self.cluster.environment, "GST_REGISTRY": str(self.cluster.folder / "registry")})
        samples = subprocess.check_output([*FFMPEG, *f"-v error -f aac -i - -ar {RATE} -f s16le -".split()], input=adts)
        lead_in = numpy.flatnonzero(numpy.frombuffer(samples, "<i2") > 12000)[0]
        self.assertAlmostEqual(lead_in / RATE * 1e3, float(offset_ms), delta=1)


if __name__ == "__main__":
    unittest.main()
