"""A router in front of a studio, and stock ffmpeg as its readers."""
import subprocess
import tempfile
import threading
from dataclasses import dataclass
from pathlib import Path

from cluster import PATIENCE, wait_until
from studio import FFMPEG, FPS, NUMBER_BITS, Studio, free_port, raw_now, read_numbers

ROUTER_DELAY_NS = 1_310_000_000  # from capture until a picture leaves the router
ROWS = 4
SHADE_STEP = 40
TICKS_PER_FRAME = 90000 // FPS


def marked(mark: int, size: str = "iw:ih") -> dict[str, str]:
    """Changes to a Camera's command, which put the mark at the foot of its pictures."""
    shade = f"0x{mark * SHADE_STEP:02x}{mark * SHADE_STEP:02x}{mark * SHADE_STEP:02x}"
    return {"-c:v": f"-vf drawbox=y=ih*5/8:c={shade}:t=fill,scale={size} -c:v"}


@dataclass
class Picture:
    mark: int
    number: int
    arrival_ns: int
    pts: int = 0


class Decoder:
    """Decodes a stream with stock ffmpeg, and reads each picture's number and mark."""

    def __init__(self, studio: Studio, source: str, stdin: int | None = subprocess.DEVNULL) -> None:
        self.pictures: list[Picture] = []
        self.times, self.log = (Path(tempfile.mkdtemp(dir=studio.folder), name) for name in ("times", "log"))
        output = ["-map", "0:v", "-vf", f"format=gray,scale={NUMBER_BITS}:{ROWS}:flags=area", "-fps_mode",
                  "passthrough", "-enc_time_base", "1:90000", "-flush_packets", "1",
                  "-threads", "1", "-f"]  # with more, even the raw encoder holds pictures back
        with self.log.open("w") as log:
            self.process = subprocess.Popen(
                [*FFMPEG, "-nostdin", "-v", "error", "-copyts", "-analyzeduration", "300000", "-i", source, *output,
                 "framecrc", self.times, *output, "rawvideo", "-"], stdin=stdin, stdout=subprocess.PIPE, stderr=log)
        studio.cluster.cleanup.enter_context(self.process)
        self.reading = threading.Thread(target=self.read)
        studio.cluster.cleanup.callback(self.reading.join)
        studio.cluster.cleanup.callback(self.process.kill)
        self.reading.start()

    def read(self) -> None:
        assert self.process.stdout
        while luma := self.process.stdout.read(ROWS * NUMBER_BITS):
            number = int(read_numbers(luma[:NUMBER_BITS])[0, 0])
            self.pictures.append(Picture(round(luma[-1] / SHADE_STEP), number, raw_now()))

    def wait_for(self, pictures: int) -> None:
        count = len(self.pictures) + pictures
        wait_until(lambda: len(self.pictures) >= count or not self.reading.is_alive(), "pictures come")
        assert len(self.pictures) >= count, self.log.read_text()

    def ended(self) -> list[Picture]:
        self.process.wait(PATIENCE)
        self.reading.join()
        return self.stamped()

    def stamped(self) -> list[Picture]:
        """Those so far, with their PTSs."""
        rows = self.times.read_text().split("\n")[:-1] if self.times.exists() else []
        stamps = [int(row.split(",")[2]) for row in rows if not row.startswith("#")]
        for picture, pts in zip(self.pictures, stamps):
            picture.pts = pts
        return self.pictures[:len(stamps)]


class Router:
    def __init__(self, studio: Studio, options: str = "", name: str = "") -> None:
        self.studio, self.options = studio, options + (f" --name router{name}" if name else "")
        self.routes = f"routes{name}"
        self.at = f"127.0.0.1:{free_port()}"
        self.log = studio.folder / f"router{name}.log"
        self.start()

    def start(self) -> None:
        self.process = self.studio.shell(
            f"exec framealign router --listen {self.at} --routes {self.routes} {self.options} 2>>{self.log}")
        wait_until(lambda: self.route().returncode == 0, "the router answers")

    def route(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        return self.studio.cluster.run("route", "--at", self.at, *arguments)

    def url(self, name: str, key: Path | None = None) -> str:
        printed = self.studio.cluster.run("srt-url", name, "--at", self.at, *(["--key", str(key)] if key else []))
        printed.check_returncode()
        return printed.stdout.strip()

    def time_route(self, destination: str, camera: str, mark: int, decoder: Decoder) -> tuple[Picture, int]:
        """The decoder's first picture of the new camera, and when `route` was started."""
        start, before = raw_now(), len(decoder.pictures)
        routed = self.route(destination, camera)
        assert routed.stdout == f"{destination} shows {camera}\n", routed.stderr
        wait_until(lambda: decoder.pictures[-1].mark == mark, f"{camera} shows")
        return next(p for p in decoder.pictures[before:] if p.mark == mark), start
