"""Numbered cameras, stock encoders and `framealign ingest`, in front of a real cluster."""
import csv
import multiprocessing
import os
import shlex
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import numpy

from cluster import BUILD, STATUS_PORT_OFFSET, Cluster, wait_until
from ports import claim_port
from rtsp_camera import RtspCamera

FPS = 60
FFMPEG = ["ffmpeg", "-filter_threads", "1", "-threads", "1"]  # on pictures this small, threads cost more than they save
NUMBER_BITS = 16
WALL_CLOCK_INPUT = "-framerate 90000 -use_wallclock_as_timestamps 1"
KEEP_STAMPS = "-copyts -fps_mode passthrough -enc_time_base 1:90000"
TS_MUXER = "-f mpegts -mpegts_copyts 1 -muxdelay 0 -omit_video_pes_length 0 -flush_packets 1"
RTP_MUXER = "-start_time_realtime 1 -f rtp"
RTPBIN = "rtcp-sync-send-time=false ntp-time-source=clock-time"
# A tone for the first tenth of each second of the time of day.
BEEPS = ("-thread_queue_size 512 -f lavfi -i \"sine=r=48000,arealtime,asetpts=N+RTCSTART*0.048,"
         "aeval='val(0)*lt(mod(t,1),0.1)'\" -c:a aac")


def raw_now() -> int:
    return time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)


def free_port() -> int:
    """The next one up is free too, for RTCP."""
    return claim_port(1, STATUS_PORT_OFFSET)


def take_precedence() -> None:
    """For this process and all that it starts, as the show's units have it. It takes root, and is skipped without."""
    with suppress(PermissionError):
        os.setpriority(os.PRIO_PROCESS, 0, -10)


def draw_number(number: int, width: int, height: int) -> Any:
    """Luma, with the number in binary across the top half and something moving below."""
    bits = numpy.repeat(number >> numpy.arange(NUMBER_BITS) & 1, width // NUMBER_BITS)
    picture = numpy.empty((height, width), numpy.uint8)
    picture[:height // 2] = 40 + 160 * bits
    picture[height // 2:] = (numpy.arange(width) + 3 * number) % 128 + 60
    return picture


def read_numbers(luma: bytes, tiles: int = 1) -> Any:
    """One row for each picture of number_reader(), with a number for each tile."""
    bits = numpy.frombuffer(luma, numpy.uint8).reshape(-1, tiles, NUMBER_BITS) > 120
    return (bits << numpy.arange(NUMBER_BITS)).sum(axis=2)


def number_reader(tiles: int = 1) -> str:
    return f"format=gray,crop=iw:ih/4:0:0,scale={NUMBER_BITS * tiles}:1:flags=area"


def numbers_in(file: Path) -> list[int]:
    options = ["-an", "-vf", number_reader(), "-fps_mode", "passthrough", "-enc_time_base", "1:90000", "-f", "rawvideo"]
    luma = subprocess.check_output([*FFMPEG, "-v", "error", "-i", file, *options, "-"])
    return [int(number) for number in read_numbers(luma)[:, 0]]


def fragments_in(file: Path) -> bytes:
    """A recording's bytes, without the two headers that making it plain changes."""
    data = file.read_bytes()
    body = data[int.from_bytes(data[:4]):]
    return body[28:int.from_bytes(body[8:16]) if body[4:8] == b"mdat" else None]


def unwritten_rows(recording: Path, camera: str) -> list[dict[str, str]]:
    file = recording / "unwritten" / f"{camera}.csv"
    return list(csv.DictReader(file.read_text().splitlines())) if file.exists() else []


def preloading(module: str, **settings: object) -> dict[str, str]:
    """The environment of a process that loads tests/media/MODULE.c."""
    return {"LD_PRELOAD": str(BUILD / f"tests/media/lib{module}.so"),
            "ASAN_OPTIONS": os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0",
            **{name.upper(): str(value) for name, value in settings.items()}}


def shifted_clocks(**settings: float) -> dict[str, str]:
    return preloading("shifted_clocks", **settings)


@dataclass
class Machine:
    socket: Path
    clocks: dict[str, str] = field(default_factory=dict)


@dataclass
class Camera:
    name: str
    via: str = "pipe"  # or udp, srt, rtp, rtsp, rtmp or gstreamer
    codec: str = "h264"
    lookahead: int = 6  # frames of buffering
    b_frames: int = 3
    gop: int = 30
    phase: float = 0  # of its exposures, in frames
    machine: Machine | None = None
    ingest_options: str = ""
    audio: bool = False
    mistakes: dict[str, str] = field(default_factory=dict)  # replacements in the encoder's command
    picture_port: int = field(default_factory=free_port)
    stream_port: int = field(default_factory=free_port)


class Studio:
    """Frame N of every camera is exposed at exposure_ns(N), and carries N in its picture.

    A real sensor does not wait for a busy machine. So if `punctual`, and as root, these sensors and the encoders that
    stamp their frames run in real time."""

    def __init__(self, cluster: Cluster, width: int = 128, height: int = 72, punctual: bool = False) -> None:
        self.cluster, self.width, self.height, self.punctual = cluster, width, height, punctual
        self.folder = cluster.folder
        self.machine = Machine(self.folder / "agent.sock")
        self.encoders: dict[str, subprocess.Popen[bytes]] = {}
        self.ingests: dict[str, subprocess.Popen[bytes]] = {}
        self.start_ns = 0

    def exposure_ns(self, number: float) -> int:
        return self.start_ns + round(number * 1e9 / FPS / 1.00005)

    def number_now(self) -> int:
        return round((raw_now() - self.start_ns) / (self.exposure_ns(FPS) - self.start_ns) * FPS)

    def shell(self, command: str, environment: dict[str, str] | None = None) -> subprocess.Popen[bytes]:
        """Runs in the cluster's folder, with `framealign` on its path, as a group that ends with the cluster."""
        path = f"{self.cluster.program.parent}:{os.environ['PATH']}"
        process = subprocess.Popen(["bash", "-c", command], cwd=self.folder, stdin=subprocess.DEVNULL, process_group=0,
                                   env={**self.cluster.environment, "PATH": path, **(environment or {})})
        self.cluster.launched.append(process)
        self.cluster.cleanup.enter_context(process)
        self.cluster.cleanup.callback(self.signal, process, signal.SIGKILL)
        return process

    @staticmethod
    def signal(process: subprocess.Popen[bytes], number: int) -> None:
        if process.poll() is None:
            with suppress(ProcessLookupError):
                os.killpg(process.pid, number)

    def add_machine(self, name: str, raw_ppm: float) -> Machine:
        machine = Machine(self.folder / f"{name}.sock", shifted_clocks(raw_ppm=raw_ppm))
        self.shell(f"exec framealign agent --name {name} --socket {machine.socket}", machine.clocks)
        wait_until(machine.socket.exists, f"agent {name} listens")
        return machine

    def start_exposing(self, cameras: Sequence[Camera], draw: Callable[[int, int, int], Any] = draw_number) -> None:
        self.start_ns = raw_now()
        source = multiprocessing.Process(target=self.expose, args=(cameras, draw), daemon=True)
        source.start()
        self.cluster.cleanup.callback(source.kill)

    def roll(self, cameras: Sequence[Camera], draw: Callable[[int, int, int], Any] = draw_number) -> None:
        self.start_exposing(cameras, draw)
        for camera in cameras:
            self.start_ingest(camera)
        for camera in cameras:
            wait_until(lambda: "waiting for a keyframe" in self.log_of(camera.name), f"{camera.name} is awaited")
            self.start_encoder(camera)

    def expose(self, cameras: Sequence[Camera], draw: Callable[[int, int, int], Any]) -> None:
        if self.punctual:
            with suppress(PermissionError):
                os.sched_setscheduler(0, os.SCHED_RR, os.sched_param(2))
        sender = socket.socket(type=socket.SOCK_DGRAM)
        chroma = b"\x80" * (self.width * self.height // 2)
        for number in range(2**NUMBER_BITS):
            picture = draw(number, self.width, self.height).tobytes() + chroma
            for camera in sorted(cameras, key=lambda camera: camera.phase):
                if (wait := self.exposure_ns(number + camera.phase) - raw_now()) > 0:
                    time.sleep(wait / 1e9)
                sender.sendto(picture, ("127.0.0.1", camera.picture_port))

    def address_of(self, camera: Camera) -> str:
        scheme = "rtp" if camera.via in ("gstreamer", "rtsp") else camera.via
        return f"{camera.stream_port}.fifo" if scheme == "pipe" else f"{scheme}://127.0.0.1:{camera.stream_port}"

    def start_ingest(self, camera: Camera) -> None:
        machine = camera.machine or self.machine
        address = self.address_of(camera)
        if camera.via == "pipe":
            os.mkfifo(self.folder / address)
        if camera.via == "rtsp":
            server = RtspCamera([camera.stream_port], "v=0\nm=video 0 RTP/AVP 96\na=rtpmap:96 H264/90000\n", "a:b")
            self.cluster.cleanup.callback(server.close)
            address = f"rtsp://a:b@127.0.0.1:{server.port}/"
        self.ingests[camera.name] = self.shell(
            f"exec framealign ingest {shlex.quote(camera.name)} --from {address} "
            f"--codec {camera.codec} --socket {machine.socket} {camera.ingest_options} 2>{self.log_file(camera.name)}",
            machine.clocks)

    def start_encoder(self, camera: Camera) -> None:
        self.encoders[camera.name] = self.shell(self.encoder_of(camera), (camera.machine or self.machine).clocks)

    def encoder_of(self, camera: Camera) -> str:
        command = self.gstreamer(camera) if camera.via == "gstreamer" else self.ffmpeg(camera)
        for right, wrong in camera.mistakes.items():
            assert right in command
            command = command.replace(right, wrong)
        return self.in_real_time(command)

    def in_real_time(self, command: str) -> str:
        return f"chrt --rr --pid 1 $$ 2>/dev/null; {command}" if self.punctual else command

    def ffmpeg(self, camera: Camera) -> str:
        tuning = f"fps={FPS}:keyint={camera.gop}:bframes={camera.b_frames}:rc-lookahead={camera.lookahead}:scenecut=0"
        encoder = (f"libx264 -preset veryfast -x264-params {tuning}:b-adapt=0:threads=1:force-cfr=1"
                   if camera.codec == "h264" else
                   f"libx265 -preset ultrafast -x265-params {tuning}:pools=none:frame-threads=1:log-level=none")
        address = self.address_of(camera)
        destination = {"pipe": f"{TS_MUXER} - | tee {camera.stream_port}.ts >{address}",
                       "udp": f"{TS_MUXER} {address}?pkt_size=1316",
                       "srt": f"{TS_MUXER} {address}?latency=40000",
                       "rtmp": f"-f flv -tcp_nodelay 1 {address}/live",
                       "rtp": f"{RTP_MUXER} {address} >/dev/null"}[camera.via.replace("rtsp", "rtp")]
        return (f"{shlex.join(FFMPEG)} -v fatal -nostdin -f rawvideo -pix_fmt yuv420p -s {self.width}x{self.height} "
                f"-probesize 32 {WALL_CLOCK_INPUT} -thread_queue_size 512 "
                f"-i 'udp://127.0.0.1:{camera.picture_port}?localaddr=127.0.0.1&fifo_size=0&buffer_size=4000000' "
                f"{BEEPS if camera.audio else ''} {KEEP_STAMPS} -c:v {encoder} -b:v 500k {destination}")

    def gstreamer(self, camera: Camera) -> str:
        encoder = (f"x264enc speed-preset=veryfast bitrate=500 key-int-max={camera.gop} bframes={camera.b_frames} "
                   f"b-adapt=false rc-lookahead={camera.lookahead} threads=1 ! video/x-h264,profile=high ! rtph264pay"
                   if camera.codec == "h264" else
                   f"x265enc speed-preset=ultrafast bitrate=500 key-int-max={camera.gop} "
                   "option-string=pools=none:frame-threads=1 ! rtph265pay")
        sink = "udpsink host=127.0.0.1 bind-address=127.0.0.1"
        return (f"exec gst-launch-1.0 -q rtpbin name=r {RTPBIN} udpsrc address=127.0.0.1 port={camera.picture_port} "
                f"buffer-size=4000000 ! video/x-raw,format=I420,width={self.width},height={self.height},"
                f"framerate={FPS}/1 ! queue ! {encoder} config-interval=-1 ! r.send_rtp_sink_0 "
                f"r.send_rtp_src_0 ! {sink} port={camera.stream_port} sync=false async=false "
                f"r.send_rtcp_src_0 ! {sink} port={camera.stream_port + 1} sync=false async=false")

    def log_file(self, name: str) -> Path:
        return self.folder / f"{name.encode().hex()}.log"

    def log_of(self, name: str) -> str:
        return self.log_file(name).read_text() if self.log_file(name).exists() else ""

    def wait_until_aligned(self, names: Sequence[str]) -> None:
        def is_aligned(name: str) -> bool:
            lines = [line for line in self.log_of(name).splitlines() if ": assumed: " not in line]  # of its sound
            return bool(lines) and ": aligned" in lines[-1]
        try:
            wait_until(lambda: all(map(is_aligned, names)), "every camera is aligned")
        except TimeoutError as error:
            raise TimeoutError("".join(self.log_of(name) for name in names if not is_aligned(name))) from error


def roll_copies(studio: Studio, count: int) -> list[str]:
    """One encoder of 8 Mbps, under that many names."""
    cameras = [Camera(f"cam-{number}", stream_port=number) for number in range(count)]
    for camera in cameras:
        studio.start_ingest(camera)
    encoder = studio.cluster.run("ingest", "any", "--print-command", "ffmpeg").stdout.strip()
    encoder = encoder.replace("ffmpeg", "ffmpeg -v fatal").replace(",realtime", ",noise=alls=12:allf=t,realtime")
    studio.shell(f"{studio.in_real_time(encoder)} | tee {' '.join(map(studio.address_of, cameras))} >/dev/null")
    names = [camera.name for camera in cameras]
    studio.wait_until_aligned(names)
    return names
