"""A replay operator at the multiview's API, until SIGTERM: marks, playlists, cues, routes and clips, new and old.

Usage: desk.py FOLDER CAMERA... It prints a line of JSON for each request, and downloads its clips into clips/."""
import json
import random
import signal
import sys
import threading
import time
import urllib.error
import urllib.request
from contextlib import suppress
from pathlib import Path
from typing import Any

from .frames import now_s

API = "http://localhost:8480/api/v1"
SPAN_US = 3_000_000
MARKS_KEPT = 12
PLAY_S = 2


class Refused(Exception):
    pass


def ask(what: str, method: str, path: str, body: Any = None) -> Any:
    request = urllib.request.Request(API + path, None if body is None else json.dumps(body).encode(), method=method)
    start, error = now_s(), ""
    try:
        with urllib.request.urlopen(request, timeout=60) as response:
            answer = response.read()
    except OSError as refusal:
        error = refusal.read().decode() if isinstance(refusal, urllib.error.HTTPError) else str(refusal)
    print(json.dumps({"what": what, "at": start, "ms": (now_s() - start) * 1e3, "error": error}), flush=True)
    if error:
        raise Refused
    return answer if "/files/" in path else json.loads(answer)


class Desk:
    def __init__(self, folder: Path, cameras: list[str]) -> None:
        self.folder, self.cameras = folder, cameras
        self.draws = random.Random(1)
        self.stopping = threading.Event()
        self.marks: list[Any] = []
        self.began = self.live()

    def live(self) -> int:
        return int(ask("list the cameras", "GET", "/cameras")["live"])

    def play(self, what: str, **cue: Any) -> None:
        ask(what, "POST", "/channels/replay/cue", {**cue, "play": True})
        self.stopping.wait(PLAY_S)
        ask("go live", "POST", "/channels/replay/live", {})

    def clip(self, what: str, camera: str, start: int) -> None:
        clip = ask(what, "POST", "/clips", {"cameras": [camera], "in": start, "out": start + SPAN_US})
        path = f"/clips/{clip['id']}"
        while clip["state"] == "cutting":
            time.sleep(0.2)
            clip = ask("look at a clip", "GET", path)
        try:
            file = ask(f"{what}: download", "GET", f"{path}/files/{camera}.mp4")
            (self.folder / "clips" / f"{camera}.{now_s():.0f}.{start}.mp4").write_bytes(file)
        finally:
            ask("delete a clip", "DELETE", path)

    def work(self) -> None:
        angles = self.draws.sample(self.cameras, 3)
        self.marks.append(ask("mark", "POST", "/marks", {"name": "goal", "cameras": angles, "in": -5, "out": -2})["id"])
        self.play("cue a mark", mark=self.marks[-1], cameras=angles, speed=0.5)
        playlist = ask("make a playlist", "POST", "/playlists",
                       {"name": "best", "items": [{"mark": mark} for mark in self.marks[-4:]]})["id"]
        try:
            self.play("cue a playlist", playlist=playlist)
        finally:
            ask("delete a playlist", "DELETE", f"/playlists/{playlist}")
        while len(self.marks) > MARKS_KEPT:
            ask("delete a mark", "DELETE", f"/marks/{self.marks.pop(0)}")
        ask("route", "PUT", "/routes/replay", {"camera": angles[0]})
        live = self.live()
        self.clip("clip", angles[1], live - 2 * SPAN_US)
        earlier = self.draws.randint(self.began - SPAN_US, live - SPAN_US)
        self.play("cue any moment", camera=angles[2], at=earlier)
        self.clip("clip any moment", angles[2], earlier)


def main(folder: Path, cameras: list[str]) -> None:
    (folder / "clips").mkdir()
    desk = Desk(folder, cameras)
    signal.signal(signal.SIGTERM, lambda *_: desk.stopping.set())
    while not desk.stopping.wait(PLAY_S):
        with suppress(Refused):
            desk.work()
    for mark in desk.marks:
        ask("delete a mark", "DELETE", f"/marks/{mark}")


if __name__ == "__main__":
    main(Path(sys.argv[1]), sys.argv[2:])
