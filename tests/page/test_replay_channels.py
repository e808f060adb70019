"""An operator plays replays to air through the HTTP API, with stock ffmpeg as the switcher."""
import signal
import subprocess
import unittest
from contextlib import ExitStack
from itertools import groupby, pairwise
from typing import Any

from cluster import Cluster, wait_until
from control import ROOT, SPECIFICATION, Api, ReplayShow
from gallery import frames_between
from numbered_loops import LOOP_FRAMES
from studio import FPS, numbers_in
from switcher import TICKS_PER_FRAME, Decoder

CAMERAS = {"wide": "h264-b", "goal": "h264", "crane": "hevc-b", "wide.audio": "adts", "goal.audio": "adts"}
ANGLES = ["goal", "crane", "wide"]


def run_of(camera: str, first: int, count: int, times: int = 1) -> list[tuple[str, int]]:
    return [(camera, (first + step // times) % LOOP_FRAMES) for step in range(count * times)]


class ChannelTest(unittest.TestCase):
    cluster: Cluster
    show: ReplayShow
    api: Api

    @classmethod
    def setUpClass(cls) -> None:
        cls.cluster = cls.enterClassContext(Cluster())
        cls.show = ReplayShow(cls.cluster, CAMERAS, "--destination replay=wide --destination spare=goal")
        cls.api = cls.show.api
        cls.show.wait_for_history(2)

    def setUp(self) -> None:
        self.addCleanup(self.api.order, "live")

    def start_reader(self) -> Decoder:
        lasting, self.cluster.cleanup = self.cluster.cleanup, self.enterContext(ExitStack())
        reader = Decoder(self.show.stage.studio, self.show.router.url("replay"))
        self.cluster.cleanup = lasting
        reader.wait_for(FPS // 2)
        return reader

    def mark_a_goal(self, frames: int) -> Any:
        first = self.api.order("cue", "spare", camera="goal", at=-1.9)
        last = self.api.order("step", "spare", frames=frames - 1)
        self.api.order("live", "spare")
        return self.api.ask("POST", "/marks", {"name": "1-0", "cameras": ANGLES, "in": first["at"], "out": last["at"]})

    def test_three_angles_of_a_goal_play_at_half_speed_while_a_node_loses_power(self) -> None:
        reader = self.start_reader()
        victim = self.cluster.nodes[self.cluster.status()["conductor"]]
        self.addCleanup(victim.send_signal, signal.SIGCONT)
        goal = self.mark_a_goal(25)
        victim.send_signal(signal.SIGSTOP)  # it closes nothing
        self.api.order("cue", mark=goal["id"], cameras=ANGLES, speed=0.5, play=True)
        wait_until(lambda: self.api.ask("GET", "/channels/replay")["state"] == "live", "it is live again")
        reader.wait_for(FPS * 3 // 2)

        pictures = reader.stamped()
        seen = self.show.seen_by(reader)[:len(pictures)]
        start = next(place for place, (camera, _) in enumerate(seen) if camera == "goal")
        replay = [picture for camera in ANGLES for picture in run_of(camera, seen[start][1], 25, 2)]
        self.assertEqual(seen[start:start + len(replay)], replay)
        for place in [*range(start), *range(start + len(replay), len(seen))]:
            slots = round((pictures[place].pts - pictures[0].pts) / TICKS_PER_FRAME)
            self.assertEqual(seen[place], ("wide", (seen[0][1] + slots) % LOOP_FRAMES))
        self.assertGreater(min(after.pts - before.pts for before, after in pairwise(pictures)), TICKS_PER_FRAME - 90)
        self.assertEqual(reader.log.read_text(), "")
        self.assertIn(goal, self.api.ask("GET", "/marks")["marks"])

    def test_it_pauses_steps_changes_angle_and_plays_backward_on_the_exposure(self) -> None:
        def assert_shows(camera: str, number: int) -> None:
            wait_until(lambda: self.show.seen_by(reader)[-3:] == [(camera, number % LOOP_FRAMES)] * 3, "it shows that")

        reader = self.start_reader()
        paused = self.api.order("pause")
        wait_until(lambda: len(set(self.show.seen_by(reader)[-5:])) == 1, "the picture stands")
        _, number = self.show.seen_by(reader)[-1]
        self.assertIn("replay shows a replay, and then wide\n", self.show.router.route().stdout)
        self.api.order("step", frames=-41)
        assert_shows("wide", number - 41)
        self.api.order("angle", camera="crane")
        assert_shows("crane", number - 41)
        self.assertEqual(self.api.order("cue", camera="goal", at=paused["timecode"])["at"], paused["at"])
        assert_shows("goal", number)

        first = len(reader.pictures)
        self.api.order("play", speed=-1)
        self.api.order("angle", camera="crane")
        wait_until(lambda: [camera for camera, _ in self.show.seen_by(reader)[-40:]] == ["crane"] * 40, "it goes back")
        numbers = [number for number, _ in groupby(number for _, number in self.show.seen_by(reader)[first:])]
        self.assertEqual({frames_between(*pair) for pair in pairwise(numbers)}, {-1})
        self.assertEqual(reader.log.read_text(), "")

    def test_a_clip_of_a_mark_begins_on_its_exposure_in_every_angle(self) -> None:
        reader = self.start_reader()
        goal = self.mark_a_goal(25)
        self.api.order("cue", mark=goal["id"])
        wait_until(lambda: self.show.seen_by(reader)[-1][0] == "goal", "it is cued")
        path = "/clips/" + self.api.ask("POST", "/clips", {"mark": goal["id"]})["id"]
        wait_until(lambda: self.api.ask("GET", path)["state"] != "cutting", "the clip is cut")
        files = {file["name"]: file["url"].removeprefix(ROOT) for file in self.api.ask("GET", path)["files"]}
        for camera in ANGLES:
            (file := self.cluster.folder / "downloaded.mp4").write_bytes(self.api.ask("GET", files[f"{camera}.mp4"]))
            shown = [self.show.shown_by(number) for number in numbers_in(file)]
            self.assertEqual(shown[:25], run_of(camera, self.show.seen_by(reader)[-1][1], 25))
            self.assertLessEqual(len(shown), 25 if camera == "goal" else 28)  # a bundle of B-frames stays whole
        streams = subprocess.check_output(["ffprobe", "-v", "error", "-show_entries", "stream=codec_type", file])
        self.assertIn(b"audio", streams)
        mute = Api(self.show.multiview.port, self.show.multiview.issue("mute", ",".join(ANGLES)))
        self.assertEqual(mute.exchange("GET", files["wide.mp4"])[0], 404)

    def test_a_key_controls_only_what_it_covers_and_a_refusal_changes_nothing(self) -> None:
        coach = Api(self.show.multiview.port, self.show.multiview.issue("coach", "goal*,spare"))
        before = coach.order("cue", "spare", camera="goal", at=-1)
        self.addCleanup(self.api.order, "live", "spare")
        for status, words, path, body in [
                (403, "does not cover replay", "/channels/replay/pause", {}),
                (403, "does not cover wide", "/channels/spare/angle", {"camera": "wide"}),
                (404, "goals is not a destination", "/channels/goals/live", {}),
                (409, "goal has no picture then", "/channels/spare/cue", {"camera": "goal", "at": -3600})]:
            refused, answer = coach.exchange("POST", path, body)
            self.assertEqual(refused, status, answer)
            self.assertIn(words, answer["error"])
        self.assertEqual(coach.ask("GET", "/channels")["channels"], [before])
        self.assertEqual(self.api.exchange("POST", "/channels/replay/step")[0], 409)
        self.assertEqual(Api(self.show.multiview.port, "00").exchange("GET", "/marks")[0], 401)

    def test_every_operation_of_the_openapi_file_is_served(self) -> None:
        api = self.api
        mark = "/marks/" + (goal := self.mark_a_goal(2))["id"]
        playlist = "/playlists/" + (best := api.ask("POST", "/playlists", {"name": "best"}))["id"]
        clip = "/clips/" + api.ask("POST", "/clips", {"cameras": ["goal"], "in": -1, "out": -0.5})["id"]
        api.ask("PATCH", mark, {"name": "2-0"})
        api.ask("PATCH", playlist, {"items": [{"mark": goal["id"]}]})
        api.ask("POST", playlist + "/items", {"mark": goal["id"], "camera": "wide", "speed": 0.25})
        self.assertEqual(api.order("cue", playlist=best["id"], then="loop")["items"], 2)
        for verb, fields in {"play": {}, "speed": {"speed": 2}, "angle": {"camera": "crane"}, "pause": {}}.items():
            api.ask("POST", f"/channels/replay/{verb}", fields)
        for camera in ("wide", "goal"):
            self.assertEqual(api.ask("PUT", "/routes/spare", {"camera": camera})["camera"], camera)
        wait_until(lambda: api.ask("GET", clip)["state"] == "ready", "the clip is cut")
        for path in ("/routes", "/channels", "/channels/replay", "/playlists", "/clips", clip + "/files/gaps.csv"):
            api.ask("GET", path)
        for path in (clip, playlist, mark):
            api.ask("GET", path)
            api.ask("DELETE", path)
            self.assertEqual(api.exchange("GET", path)[0], 404)
        described = {each["operationId"] for path in SPECIFICATION["paths"].values() for each in path.values()
                     if "operationId" in each}
        self.assertEqual(api.operations, described)


if __name__ == "__main__":
    unittest.main()
