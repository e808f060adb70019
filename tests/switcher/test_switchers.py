"""Real OBS and GStreamer in front of a cluster with keys, judged by the numbers in their mix.

scripts/measure-switchers is the long form, and judges the milliseconds that a busy machine cannot keep.
"""
import json
import signal
import statistics
import subprocess
import time
import unittest
from pathlib import Path

import framealign
from cluster import BUILD, PATIENCE, Cluster, wait_until
from gallery import Looped, Obs, Pipeline, Stage, Switcher, compositor, framealign_source
from numbered_loops import BEEP_AT, HEIGHT, MARK, WIDTH
from studio import FPS, draw_number, take_precedence

CAMERAS = [Looped("quick", 20), Looped("middle", 250, "hevc-b"), Looped("slow", 600, "h264-b")]
FRAIL = Looped("frail", 100, "h264-b")
SOUND = Looped("frail.audio", 40, "adts")
NAMES = [camera.name for camera in [*CAMERAS, FRAIL]]
STEADY, ALL = range(3), range(4)
DELAY_MS = 1100


class SwitcherTest(unittest.TestCase):
    def setUp(self) -> None:
        take_precedence()
        self.cluster = self.enterContext(Cluster())
        self.stage = Stage(self.cluster, ppm=100)

    def outputs(self) -> list[str]:
        return [output["name"] for output in self.cluster.status()["outputs"] if output["online"] or output["missing"]]

    def check_show(self, switcher: Switcher) -> None:
        self.stage.roll(CAMERAS)
        frail = self.stage.roll([FRAIL, SOUND])
        switcher.wait_until_aligned(ALL, seconds=3)
        self.assertEqual(len(self.outputs()), 1)

        start_ns = time.monotonic_ns()
        self.stage.lose_power()
        frail.kill()
        switcher.wait_for_words("frail", "it is sending no frames")
        switcher.wait_for_tile(3, "text")
        time.sleep(1)  # OBS retimes sound that has been away for over 2 s
        self.stage.roll([FRAIL, SOUND])
        switcher.wait_until_aligned(ALL, seconds=3)
        switcher.wait_for_words("frail", "live")

        mixes = switcher.since(start_ns)
        self.assertEqual([mix for mix in mixes if not mix.is_aligned(STEADY)], [])
        ages = [self.stage.age_ms(mix.numbers(STEADY)[0], mix.time_ns) for mix in mixes]
        self.assertGreater(min(ages), DELAY_MS)
        self.assertLess(statistics.median(ages), DELAY_MS + 100)
        self.assertLess(max(ages), 1500)
        self.assertLess(min(map(abs, switcher.sound_lags_ms(mixes[-3 * FPS:]))), 20)
        self.assertGreater(self.stage.age_ms(BEEP_AT, switcher.beeps[-1] - DELAY_MS * 10**6) % 1000, 500 / FPS)

        for sign, seconds in [(signal.SIGSTOP, 0.08), (signal.SIGCONT, 0.2)] * 4:  # so that the mixer runs out of sound
            switcher.process.send_signal(sign)
            time.sleep(seconds)
        switcher.read()
        switcher.wait_until_aligned(ALL, seconds=3)
        self.assertLess(min(map(abs, switcher.sound_lags_ms(switcher.mixes[-3 * FPS:]))), 20)
        self.assertEqual(switcher.quit(), 0, switcher.log.read_text()[-3000:])

    def test_obs_keeps_cameras_together_through_a_power_loss_and_a_dead_camera(self) -> None:
        self.check_show(Obs(self.cluster, [framealign_source(name, delay_ms=DELAY_MS) for name in NAMES]))

    def test_compositor_keeps_cameras_together_through_a_power_loss_and_a_dead_camera(self) -> None:
        self.check_show(Pipeline(self.cluster, compositor(NAMES, SOUND.name, f"delay-ms={DELAY_MS}")))

    def test_obs_lists_cameras_gives_reasons_and_follows_its_settings(self) -> None:
        self.stage.roll([*CAMERAS, Looped("quick.audio", 40, "adts")])
        key = self.cluster.folder / "guest.key"
        obs = Obs(self.cluster, [framealign_source(name, key=str(key)) for name in ["quick", "middle", "slow", "typo"]])
        obs.wait_for_words("quick", key.name)
        issued = self.cluster.run("key", "issue", "guest", "--role", "output", "--cameras", "q*,slow,typo")
        Path(issued.stdout.strip()).rename(key)
        obs.wait_until_aligned([0, 2])
        obs.wait_for_words("middle", "this key may not watch it")
        obs.wait_for_words("typo", "no camera of this name")
        obs.wait_until(lambda: obs.lists == ["quick", "slow"], "the key's cameras are listed")

        obs.wait_for_tile(1, "text")
        obs.change("middle", when_absent="nothing")
        obs.wait_for_tile(1, "blank")
        obs.change("typo", camera="slow", when_absent="last_picture")
        obs.wait_until_aligned([0, 2, 3])

        obs.change("quick", delay_ms=400)
        obs.wait_for_words("slow", "too late for the delay")
        obs.wait_for_tile(2, "text")
        obs.wait_until_aligned([0])
        self.assertTrue(obs.mixes[-1].numbers([3]))
        self.assertEqual(set(obs.delays.values()), {400})
        self.assertEqual(obs.quit(), 0)
        saved = [source["settings"] for source in json.loads(obs.scenes.read_text())["sources"]]
        self.assertEqual([settings["delay_ms"] for settings in saved if "camera" in settings], [400] * 4)
        wait_until(lambda: not self.outputs(), "status has had its goodbye")

    def test_sink_publishes_capture_times_whatever_the_encoder_holds_and_across_a_pause(self) -> None:
        raw = self.cluster.folder / "numbered.grey"
        raw.write_bytes(b"".join(draw_number(MARK + n, WIDTH, HEIGHT).tobytes() for n in range(PATIENCE * FPS)))
        sink = "framealignsink genlock=genlocked"
        sender = Pipeline(self.cluster, f"""
            filesrc location={raw} ! rawvideoparse format=gray8 width={WIDTH} height={HEIGHT} framerate={FPS}/1 !
              videoconvert ! video/x-raw,format=I420 ! identity sync=true ! tee name=t ! fakesink name=pictures
            t. ! queue ! x265enc tune=zerolatency speed-preset=ultrafast key-int-max=30 option-string=pools=none !
              {sink} camera=quick
            t. ! queue ! x264enc key-int-max=30 bframes=3 b-adapt=false rc-lookahead=30 threads=1 ! {sink} camera=slow
            audiotestsrc is-live=true wave=ticks ! audio/x-raw,rate=48000 ! voaacenc ! framealignsink camera=quick.audio
            """)
        mixer = Pipeline(self.cluster, compositor(["quick", "slow"], "quick.audio", f"delay-ms={DELAY_MS}"))
        mixer.wait_until_aligned([0, 1], seconds=2)

        with framealign.Subscriber(["slow"], settings=str(self.cluster.settings)) as subscriber:
            group = next(group for group in subscriber if group.frames)
        captured_ns = group.time_of_day_ns + group.frames[0].capture_ns - group.instant_ns
        captured_ns += time.monotonic_ns() - time.time_ns()
        self.assertLess(min(abs(mix.time_ns - captured_ns) for mix in sender.since(0)), 2e6)

        for pipeline, word in [(sender, "pause"), (mixer, "pause"), (mixer, "stop")]:
            pipeline.tell(word)
            time.sleep(0.3)
            pipeline.tell("play")
            mixer.wait_until_aligned([0, 1], seconds=3)
        exposed_at = {mix.tiles[0]: mix.time_ns for mix in sender.since(0)}
        first_shown = {mix.tiles[1]: mix.time_ns for mix in reversed(mixer.mixes) if mix.numbers([1])}
        ages = sorted((time_ns - exposed_at[number]) / 1e6 for number, time_ns in first_shown.items())
        self.assertGreater(ages[0], DELAY_MS - 5)
        self.assertLess(statistics.median(ages), DELAY_MS + 100)
        self.assertGreater(len(mixer.beeps), 3)
        self.assertEqual([sender.quit(), mixer.quit()], [0, 0], sender.says)

    def test_gstreamer_mistakes_get_clear_errors(self) -> None:
        encoded = "num-buffers=3 ! video/x-raw,format=I420 ! x264enc tune=zerolatency"
        for pipeline, words in [
                ("framealignsrc ! fakesink", "camera=NAME"),
                ("framealignsrc camera=a ! fakesink framealignsrc camera=b delay-ms=200 ! fakesink", "same delay-ms"),
                (f"videotestsrc {encoded} ! framealignsink camera=a", "the source is not live"),
                (f"videotestsrc is-live=true {encoded} ! framealignsink", "camera=NAME"),
                (f"videotestsrc is-live=true {encoded} ! framealignsink camera=a settings=none.toml", "none.toml"),
                (f"videotestsrc is-live=true {encoded} ! framealignsink camera=a socket=none", "known to be saved")]:
            done = subprocess.run(
                ["gst-launch-1.0", *pipeline.split()], capture_output=True, text=True, timeout=PATIENCE,
                cwd=self.cluster.folder, env={**self.cluster.environment, "GST_PLUGIN_PATH": str(BUILD / "gstreamer"),
                                              "GST_REGISTRY": str(self.cluster.folder / "registry")})
            self.assertIn(words, done.stderr, pipeline)
            self.assertNotEqual(done.returncode, 0, pipeline)


if __name__ == "__main__":
    unittest.main()
