"""Starts the show, breaks one thing after another until the time is up, and ends it as the manual says."""
import itertools
import json
import os
import shlex
import signal
import time
from collections.abc import Callable, Sequence
from typing import Any

from .frames import FFMPEG, encode_gop, now_s
from .gauges import Gauges, framealign_children
from .venue import GATEWAYS, MACHINES, NODES, PATIENCE_S, Venue, library_cameras, steady_cameras

AWAY_S = 10
# Noise, so that no two frames of sound are alike.
ENCODER = (f"{shlex.join(FFMPEG)} -f lavfi -i testsrc2=s=256x144:r=30,realtime,settb=AVTB,setpts=RTCTIME "
           "-f lavfi -i anoisesrc=r=48000,arealtime,asetpts=N+RTCSTART*0.048 -c:a aac -aac_coder fast -b:a 32k "
           "-copyts -fps_mode passthrough -enc_time_base:v 1:90000 -c:v libx264 -preset superfast "
           "-x264-params fps=30:force-cfr=1:threads=1 -b:v 150k -g 30 "
           "-f mpegts -mpegts_copyts 1 -muxdelay 0 -omit_video_pes_length 0 -flush_packets 1 -")
EVERY_LIBRARY_CAMERA = [camera for machine in MACHINES for camera in library_cameras(machine)]


class Day:
    """Nothing is done to node3, roof, truck or the live output, so a leak in any kind of process has all day."""

    def __init__(self, venue: Venue) -> None:
        self.venue = venue
        self.facts: dict[str, Any] = {"faults": [], "wall_minus_now_s": time.time() - now_s()}

    def wait_for(self, table: str, names: Sequence[str], holds: Callable[[Any], Any] = bool) -> None:
        """Until status has those rows."""
        deadline = now_s() + PATIENCE_S
        while now_s() < deadline:
            rows = json.loads(self.venue.run("status", "--json").stdout or "{}").get(table, [])
            if {*names} <= {row["name"] for row in rows if holds(row)}:
                return
            time.sleep(0.2)
        raise TimeoutError(f"the {table} are not ready; see {self.venue.folder}/logs")

    def start(self) -> None:
        venue = self.venue
        encode_gop(venue.folder / "gop.h264")
        for hosts, command in ((NODES, "node"), (MACHINES, "agent"), (GATEWAYS, "gateway")):
            for host in hosts:
                venue.start(host, host, "framealign", command, "--name", host)
        self.wait_for("machines", MACHINES, lambda machine: machine["clock"]["certified"])
        for kind in ("live", "complete"):
            venue.start_python(kind, "truck", "viewer", kind, *EVERY_LIBRARY_CAMERA)
        self.wait_for("outputs", ("iso", "takes", "live", "complete"))
        for machine in MACHINES:
            venue.start_python(f"{machine}-cameras", machine, "cameras", machine, *library_cameras(machine))
            venue.start(f"{machine}-ffmpeg", machine, "bash", "-c",
                        f"exec {ENCODER} > >(tee ../{machine}-ffmpeg.ts >cameras/{machine}-ffmpeg.ts)")
        steady = [camera for machine in MACHINES for camera in steady_cameras(machine)]
        self.wait_for("cameras", steady, lambda camera: camera["state"] == "on_air")
        self.facts["on_air_at"] = now_s()
        address = venue.run("srt-url", "replay", host="truck").stdout.strip()
        venue.start("switcher", "truck", *FFMPEG, "-copyts", "-i", address, "-fps_mode", "passthrough",
                    "-enc_time_base", "1:90000", "-f", "framecrc", "../on-air.crc")
        time.sleep(AWAY_S)
        venue.start_python("desk", "truck", "desk", *steady_cameras("roof"))

    def wait_until_ready(self, node: str) -> None:
        host, port = self.venue.network.node_address(node).split(":")
        self.venue.start("readyz", "engineer", "bash", "-c", f"until curl --silent --fail --noproxy '*' "
                         f"http://{host}:{int(port) + 1000}/readyz; do sleep 0.5; done")
        self.venue.processes["readyz"].wait(PATIENCE_S)

    def restart(self, name: str) -> None:
        self.venue.end(name)
        self.venue.start_again(name)

    def kill(self, name: str) -> None:
        self.venue.end(name, signal.SIGKILL)
        time.sleep(AWAY_S)
        self.venue.start_again(name)

    def cut_the_power_of(self, node: str) -> None:
        self.venue.network.cut(node)
        self.venue.end(node, signal.SIGKILL)
        time.sleep(AWAY_S)
        self.venue.network.forget_connections(node)
        self.venue.network.heal(node)
        self.venue.start_again(node)

    def cut_off(self, host: str) -> None:
        self.venue.network.cut(host)
        time.sleep(AWAY_S)
        self.venue.network.heal(host)

    def kill_the_recorder_of(self, gateway: str) -> None:
        os.kill(framealign_children(self.venue.processes[gateway].pid)["record"], signal.SIGKILL)

    def play(self, seconds: float, between_faults_s: float) -> None:
        faults: list[tuple[Callable[[str], None], str]] = [
            (self.cut_the_power_of, "node1"), (self.kill, "stage"), (self.kill_the_recorder_of, "deck"),
            (self.restart, "node2"), (self.cut_off, "booth"), (self.kill, "complete"), (self.restart, "booth"),
            (self.kill, "node2"), (self.restart, "deck"), (self.cut_off, "node1"), (self.kill, "deck")]
        end = now_s() + seconds
        for fault, victim in itertools.cycle(faults):
            time.sleep(max(min(between_faults_s, end - now_s()), 0))
            if now_s() + AWAY_S > end:
                time.sleep(max(end - now_s(), 0))
                return
            start = now_s()
            print(f"{(start - self.facts['on_air_at']) / 60:5.1f} min: {fault.__name__.replace('_', ' ')} {victim}",
                  flush=True)
            fault(victim)
            self.facts["faults"].append({"what": fault.__name__, "victim": victim, "start": start, "end": now_s()})
            if victim in NODES:
                self.wait_until_ready(victim)

    def end(self) -> None:
        venue = self.venue
        (venue.folder / "status.json").write_text(venue.run("status", "--json").stdout)
        (venue.folder / "history.txt").write_text(venue.run("status", "--history").stdout)
        self.facts["ended_early"] = [name for name, process in venue.processes.items()
                                     if process.poll() is not None and name != "readyz"]
        for name in ("desk", "switcher", *(f"{each}-{kind}" for each in MACHINES for kind in ("cameras", "ffmpeg"))):
            venue.end(name)
        start = now_s()
        finish = venue.run("finish", "--timeout", str(PATIENCE_S), "--show", "show.toml")
        self.facts["finish"] = {"code": finish.returncode, "says": finish.stdout + finish.stderr, "s": now_s() - start}
        for name in ("live", "complete"):
            venue.end(name)

    def run(self, seconds: float, between_faults_s: float) -> None:
        gauges = Gauges(self.venue)
        try:
            self.start()
            gauges.start()
            self.play(seconds, between_faults_s)
            gauges.stopping.set()
            self.end()
        finally:
            self.venue.pull_the_power()
            (self.venue.folder / "day.json").write_text(json.dumps(self.facts))
