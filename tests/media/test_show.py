"""A show that runs from one file, with stock encoders, and is changed while it is on air."""
import json
import signal
import threading
import time
import unittest
from collections import defaultdict
from statistics import median

import framealign

from cluster import Cluster, processes_under, wait_until
from studio import FPS, Camera, Studio, free_port, numbers_in


class ShowTest(unittest.TestCase):
    def test_a_reload_adds_retires_and_trims_cameras_and_no_frame_is_lost(self) -> None:
        cluster = self.enterContext(Cluster())
        cluster.environment["XDG_STATE_HOME"] = str(cluster.folder)
        studio = Studio(cluster)
        cameras = {camera.name: camera for camera in [
            Camera("player-1"), Camera("player-2", audio=True), Camera("player-3", "udp", b_frames=0),
            Camera("player-4"), Camera("wide", "udp")]}
        studio.start_exposing(list(cameras.values()))

        narrow_key = cluster.run("key", "issue", "one", "--role", "output", "--cameras", "player-1*").stdout.strip()

        def write_show(take: str, recorded: list[str], **keys_by_camera: str) -> None:
            text = "".join(
                f'[[output]]\nname = "{name}"\nmachine = "truck"\nrun = "record"\nto = "{to}"\ncameras = {names}\n'
                for name, to, names in [("iso", "iso", recorded), ("takes", take, ["player-*"])])
            text += f'key = "{narrow_key}"\n'
            for name, keys in keys_by_camera.items():
                camera = cameras[name.replace("_", "-")]
                text += f'[[camera]]\nname = "{camera.name}"\nmachine = "stage"\n{keys}\n'
                text += f'from = "{studio.address_of(camera)}"\n' if camera.via == "udp" else ""
                encoder = studio.ffmpeg(camera).removesuffix(f" >{studio.address_of(camera)}")
                text += f"encoder = {json.dumps(encoder)}\n"
            (cluster.folder / "show.toml").write_text(text)
            cluster.agent.send_signal(signal.SIGHUP)

        def wait_until_on_air(*names: str) -> None:
            wait_until(lambda: set(names) <= {c["name"] for c in cluster.status()["cameras"] if c["state"] == "on_air"},
                       "the cameras are on air")

        write_show("one", ["player-*", "wide"],
                   player_1="", player_2="offset_ms = 30\nlocked_sound = true",
                   player_3="declared_delay_ms = 200", wide="")
        wait_until_on_air("player-1", "player-2", "player-3", "wide")
        gateway = cluster.start(cluster.program, "gateway", "--name", "truck", "--listen", f"unix:{cluster.folder}/g")
        wait_until((cluster.folder / "iso/wide.mp4").exists, "it records")
        before = processes_under(cluster.agent.pid) | processes_under(gateway.pid)

        frames: dict[str, list[framealign.Frame]] = defaultdict(list)
        stopping = threading.Event()

        def watch() -> None:
            with framealign.Subscriber(["player-1", "player-2", "player-2.audio", "player-3"], complete=True,
                                       settings=str(cluster.settings)) as subscriber:
                for group in subscriber:
                    for frame in group.frames:
                        frames[frame.camera].append(frame)
                    if stopping.is_set():
                        return

        watcher = threading.Thread(target=watch, daemon=True)
        watcher.start()
        wait_until(lambda: len(frames) == 4 and min(map(len, frames.values())) > FPS, "all are watched")
        reloaded_at = studio.number_now()
        write_show("two", ["player-*"],
                   player_1="", player_2="offset_ms = 130\nlocked_sound = true",
                   player_3="declared_delay_ms = 150", player_4="")
        gateway.send_signal(signal.SIGHUP)
        wait_until_on_air("player-4")
        time.sleep(3)
        stopping.set()
        watcher.join()

        after = processes_under(cluster.agent.pid) | processes_under(gateway.pid)
        ended = [command for process, command in before.items() if process not in after]
        retired = ["wide", "takes", f'127.0.0.1:{cameras["wide"].picture_port}']
        self.assertEqual([command for command in ended if not any(word in command for word in retired)], [])
        self.assertEqual({c["name"]: c["state"] for c in cluster.status()["cameras"]}["wide"], "stopped")
        refusals = [problem for problem in cluster.status()["problems"] if "forbidden" in str(problem)]
        self.assertEqual({problem["name"].split()[0] for problem in refusals}, {"takes"})
        self.assertIn("does not cover player-2, player-2.audio, player-3, player-4;", str(refusals))
        self.assertEqual([file.name for file in (cluster.folder / "one").glob("*.mp4")], ["player-1.mp4"])
        for name, trim_ms in [("player-1", 0), ("player-2", 100), ("player-2.audio", 100), ("player-3", -50)]:
            with self.subTest(name):
                seen = frames[name]
                self.assertEqual([(frame.run, frame.seq - seen[0].seq) for frame in seen],
                                 [(seen[0].run, place) for place in range(len(seen))])
                period_ms = 1024 / 48 if name.endswith("audio") else 1000 / FPS
                leads = [place * period_ms - frame.capture_ns / 1e6 for place, frame in enumerate(seen)]
                self.assertAlmostEqual(median(leads[-30:]) - median(leads[:30]), trim_ms, delta=5)

        stopped_at = studio.number_now()
        gateway.terminate()
        self.assertEqual(gateway.wait(), 0)
        one, two = (numbers_in(cluster.folder / take / "player-1.mp4") for take in ["one", "two"])
        self.assertLessEqual(two[0], one[-1] + 1)
        for name, camera in cameras.items():
            with self.subTest(name):
                numbers = numbers_in(cluster.folder / f"iso/{name}.mp4")
                last = reloaded_at - 1 if name == "wide" else stopped_at - FPS // 2
                self.assertEqual([n for n in numbers if n <= last], list(range(numbers[0], last + 1)))
                if name == "player-4":
                    self.assertEqual(numbers[0], numbers_in(cluster.folder / f"{camera.stream_port}.ts")[0])

    def test_routes_outlast_a_new_port(self) -> None:
        cluster = self.enterContext(Cluster())
        cluster.environment["XDG_STATE_HOME"] = str(cluster.folder)

        def write_show(port: int) -> None:
            (cluster.folder / "show.toml").write_text(
                '[[output]]\nname = "feeds"\nmachine = "truck"\nrun = "router"\n'
                f'listen = "127.0.0.1:{port}"\ndestination = {{ program = "wide" }}\n')

        def routes_at(port: int) -> str:
            return wait_until(lambda: cluster.run("route", "--at", f"127.0.0.1:{port}").stdout, "the router answers")

        write_show(first := free_port())
        (cluster.folder / "framealign").mkdir(exist_ok=True)
        (cluster.folder / f"framealign/feeds.{first}.routes").write_text("program\tclose\twide\n")  # as in 19e255a8
        gateway = cluster.start(cluster.program, "gateway", "--name", "truck", "--listen", f"unix:{cluster.folder}/g")
        self.assertEqual(routes_at(first), "program shows close\n")
        write_show(second := free_port())
        gateway.send_signal(signal.SIGHUP)
        self.assertEqual(routes_at(second), "program shows close\n")


if __name__ == "__main__":
    unittest.main()
