"""Numbered cameras in real OBS and in GStreamer's compositor, and what the probes of tests/switcher see in the mix."""
import json
import os
import shlex
import signal
import subprocess
import tempfile
import time
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from typing import Any

from cluster import BUILD, LIBRARY_PYTHON, PATIENCE, Cluster, wait_until
from numbered_loops import BEEP_AT, HEIGHT, LOOP_FRAMES, LOOP_SECONDS, MARK, WIDTH, HouseSignal, make_loop
from ports import claim_port
from studio import FPS, Machine, Studio

PROBES = BUILD / "tests/switcher"


@dataclass
class Looped:
    name: str
    delay_ms: int  # in its encoder, besides the wait of B-frames
    kind: str = "h264"
    hiccup_ms: int = 0  # more, for one picture in a hundred


class Stage:
    def __init__(self, cluster: Cluster, ppm: float) -> None:
        self.cluster, self.studio = cluster, Studio(cluster)
        self.house = HouseSignal(time.monotonic_ns() - LOOP_SECONDS * 10**9, ppm)

    def roll(self, cameras: Sequence[Looped], machine: Machine | None = None) -> subprocess.Popen[bytes]:
        machine = machine or self.studio.machine
        plans = [f"{each.name}:{make_loop(self.cluster.folder, each.kind)}:{each.delay_ms}:{each.hiccup_ms}"
                 for each in cameras]
        command = [*LIBRARY_PYTHON, "-B", Path(__file__).with_name("numbered_loops.py"), machine.socket,
                   self.house.start_ns, self.house.ppm, *plans]
        return self.studio.shell("exec " + shlex.join(map(str, command)),
                                 {**machine.clocks, "PYTHONPATH": str(BUILD / "python")})

    def lose_power(self) -> None:
        self.cluster.nodes[self.cluster.status()["conductor"]].send_signal(signal.SIGSTOP)

    def age_ms(self, number: int, time_ns: int) -> float:
        return (self.house.seconds_at(time_ns) - number / FPS) % LOOP_SECONDS * 1e3


@dataclass
class Mix:
    time_ns: int
    tiles: list[str]  # each a number, "text" or "blank"

    def numbers(self, places: Sequence[int]) -> list[int]:
        """Empty unless each of those tiles has one."""
        tiles = [self.tiles[place] for place in places]
        return [int(tile) - MARK for tile in tiles] if all(tile.isdigit() for tile in tiles) else []

    def is_aligned(self, places: Sequence[int]) -> bool:
        return len(set(self.numbers(places))) == 1


def frames_between(earlier: int, later: int) -> int:
    return (later - earlier + LOOP_FRAMES // 2) % LOOP_FRAMES - LOOP_FRAMES // 2


def slips(mixes: Sequence[Mix]) -> Counter[int]:
    """How often the first tile gained or lost so many frames against the switcher's ticks."""
    return Counter(frames_between(*before.numbers([0]), *after.numbers([0])) -
                   round((after.time_ns - before.time_ns) * FPS / 1e9) for before, after in pairwise(mixes))


class Switcher:
    """It has a home of its own, and none of the user's session."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.home = Path(tempfile.mkdtemp(dir=cluster.folder))
        self.log, self.probed = self.home / "log", self.home / "probed"
        self.probed.touch()
        self.lines = cluster.cleanup.enter_context(self.probed.open())
        self.unread = ""
        self.mixes: list[Mix] = []
        self.beeps: list[int] = []
        self.says: dict[str, str] = {}
        self.delays: dict[str, int] = {}
        self.lists: list[str] = []
        self.lagged = 0  # ticks that OBS had no time to draw

    def start(self, command: Sequence[str | Path], **environment: object) -> None:
        environment = {"PATH": os.environ["PATH"], "HOME": self.home, "XDG_RUNTIME_DIR": self.home, "LANG": "C.UTF-8",
                       "PROBE_LOG": self.probed, "FRAMEALIGN_SETTINGS": self.cluster.settings, **environment}
        with self.log.open("w") as log:
            self.process = subprocess.Popen(command, env={name: str(value) for name, value in environment.items()},
                                            stdin=subprocess.PIPE, stdout=log, stderr=log, bufsize=0)
        self.cluster.cleanup.enter_context(self.process)
        self.cluster.cleanup.callback(self.process.kill)

    def read(self) -> None:
        *lines, self.unread = (self.unread + self.lines.read()).split("\n")
        for kind, *words in map(str.split, lines):
            if kind == "picture":
                self.mixes.append(Mix(int(words[0]), words[1:]))
            elif kind == "beep":
                self.beeps.append(int(words[0]))
            elif kind == "says":
                self.says[words[0]] = " ".join(words[1:])
            elif kind == "delay":
                self.delays[words[0]] = int(words[1])
            elif kind == "lagged":
                self.lagged = int(words[0])
            else:
                self.lists = words

    def wait_until(self, holds: Any, what: str) -> None:
        def looks() -> object:
            self.read()
            assert self.process.poll() is None, f"it ended with {self.process.returncode}: {self.log.read_text()}"
            return holds()
        try:
            wait_until(looks, what)
        except TimeoutError as error:
            raise TimeoutError(f"{error}: {self.mixes[-1:]} {self.says} {self.log.read_text()[-2000:]}") from None

    def wait_until_aligned(self, places: Sequence[int], seconds: int = 1) -> None:
        first = len(self.mixes)
        self.wait_until(lambda: sum(mix.is_aligned(places) for mix in self.mixes[first:][-seconds * FPS:]) ==
                        seconds * FPS, "the cameras are in the mix")

    def wait_for_words(self, source: str, words: str) -> None:
        self.wait_until(lambda: words in self.says.get(source, ""), f"{source} says '{words}'")

    def wait_for_tile(self, place: int, tile: str) -> None:
        self.wait_until(lambda: self.mixes and self.mixes[-1].tiles[place] == tile, f"tile {place} is {tile}")

    def since(self, time_ns: int) -> list[Mix]:
        self.read()
        return [mix for mix in self.mixes if mix.time_ns >= time_ns]

    def sound_lags_ms(self, mixes: Sequence[Mix]) -> list[float]:
        """From each picture with which a beep was captured, to the nearest beep."""
        shown = [after.time_ns for before, after in pairwise(mixes[:-FPS])
                 if after.tiles[0] != before.tiles[0] and after.numbers([0])[0] % FPS == BEEP_AT]
        return [min(((beep - time_ns) / 1e6 for beep in self.beeps), key=abs) for time_ns in shown]


def framealign_source(name: str, **settings: object) -> dict[str, Any]:
    return {"id": "framealign_camera", "name": name, "settings": {"camera": name, **settings}}


def media_source(name: str, address: str) -> dict[str, Any]:
    return {"id": "ffmpeg_source", "name": name, "muted": True, "settings": {"is_local_file": False, "input": address}}


class Obs(Switcher):
    """OBS Studio on a virtual screen, with the sources side by side in one scene."""

    def __init__(self, cluster: Cluster, sources: Sequence[dict[str, Any]],
                 plugin: Path = BUILD / "obs/obs-framealign.so") -> None:
        super().__init__(cluster)
        assert plugin.exists(), "the plugin for OBS was not built; install scripts/obs-packages.txt"
        items = [{"name": source["name"], "visible": True, "pos": {"x": place * WIDTH, "y": 0},
                  "scale": {"x": 1, "y": 1}, "bounds_type": 1, "bounds": {"x": WIDTH, "y": HEIGHT}}
                 for place, source in enumerate(sources)]
        scene = {"id": "scene", "name": "mix", "settings": {"items": items}}
        size = "".join(f"{kind}CX={len(sources) * WIDTH}\n{kind}CY={HEIGHT}\n" for kind in ["Base", "Output"])
        self.file("global.ini").write_text(
            "[General]\nFirstRun=true\nConfirmOnExit=false\nEnableAutoUpdates=false\n"
            "[Basic]\nProfile=test\nProfileDir=test\nSceneCollection=test\nSceneCollectionFile=test\n"
            "[BasicWindow]\nPreviewEnabled=false\nSysTrayEnabled=false\n")
        self.file("basic/profiles/test/basic.ini").write_text(f"[General]\nName=test\n[Video]\n{size}FPSCommon={FPS}\n")
        self.scenes = self.file("basic/scenes/test.json")
        self.scenes.write_text(json.dumps(
            {"name": "test", "current_scene": "mix", "current_program_scene": "mix", "sources": [*sources, scene]}))
        for module in [plugin, PROBES / "libobs_probe.so"]:
            self.file(f"plugins/{module.stem}/bin/64bit/{module.name}").symlink_to(module)
        # OBS would fetch a list of streaming services. A proxy that is not there keeps it on this machine.
        self.start(["obs", "--multi", "--disable-updater"], DISPLAY=self.open_screen(), LP_NUM_THREADS=0,
                   https_proxy=f"http://127.0.0.1:{claim_port()}", DBUS_SESSION_BUS_ADDRESS="disabled:",
                   DBUS_SYSTEM_BUS_ADDRESS="disabled:", PULSE_SERVER=f"unix:{self.home}/none")

    def file(self, name: str) -> Path:
        path = self.home / ".config/obs-studio" / name
        path.parent.mkdir(parents=True, exist_ok=True)
        return path

    def open_screen(self) -> str:
        server = self.cluster.start("Xvfb", "-displayfd", "1", "-nolisten", "tcp", "-screen", "0", "1280x900x24",
                                    stdout=subprocess.PIPE)
        self.cluster.cleanup.callback(server.wait)
        self.cluster.cleanup.callback(server.terminate)  # so that it removes its socket
        assert server.stdout
        self.screen = f":{int(server.stdout.readline())}"
        return self.screen

    def change(self, source: str, **settings: object) -> None:
        draft = self.home / "draft"
        draft.write_text(json.dumps(settings))
        order = draft.rename(f"{self.probed}.{source}.json")
        self.wait_until(lambda: not order.exists(), "OBS has taken the change")

    def quit(self) -> int:
        """As a user would. On SIGINT, OBS 29 closes its window inside the handler, and can crash or hang."""
        keys = ["search", "--sync", "--onlyvisible", "--name", "^OBS ", "windowfocus", "--sync", "key", "--window", "0",
                "ctrl+q"]
        subprocess.run(["xdotool", *keys], env={**os.environ, "DISPLAY": self.screen}, timeout=PATIENCE, check=True)
        return self.process.wait(PATIENCE)


def compositor(cameras: Sequence[str], sound: str, options: str) -> str:
    pads = " ".join(f"sink_{place}::xpos={place * WIDTH} sink_{place}::width={WIDTH} sink_{place}::height={HEIGHT}"
                    for place in range(len(cameras)))
    sources = " ".join(f"framealignsrc name={camera} camera={camera} {options} ! mix.sink_{place}"
                       for place, camera in enumerate(cameras))
    return (f"compositor name=mix latency=300000000 background=black {pads} ! "
            f"video/x-raw,format=I420,width={len(cameras) * WIDTH},height={HEIGHT},framerate={FPS}/1 ! "
            f"fakesink name=pictures {sources} framealignsrc name=beeps camera={sound} {options} ! audioconvert ! "
            "audio/x-raw,format=F32LE,channels=1 ! fakesink name=sound")


class Pipeline(Switcher):
    def __init__(self, cluster: Cluster, description: str) -> None:
        super().__init__(cluster)
        self.start([PROBES / "gstreamer_probe", description], GST_PLUGIN_PATH=BUILD / "gstreamer",
                   GST_REGISTRY=cluster.folder / "registry", G_DEBUG="fatal-criticals")

    def tell(self, word: str) -> None:
        assert self.process.stdin
        self.process.stdin.write(f"{word}\n".encode())

    def quit(self) -> int:
        assert self.process.stdin
        self.process.stdin.close()
        status = self.process.wait(PATIENCE)
        self.read()
        return status
