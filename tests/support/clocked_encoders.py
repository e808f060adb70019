"""Stand-ins for hardware encoders. Each plays a loop of numbered pictures, and gives their times in one way.

Usage: clocked_encoders.py FIRST_EXPOSURE_NS HOST WAY:LOOP:PORT:DELAY_MS:CLOCK_AHEAD_MS...
Picture N is exposed N periods after that time of day. SIGUSR1 makes every path 200 ms slower.
"""
import heapq
import signal
import socket
import struct
import sys
import time
from pathlib import Path

from numbered_loops import LOOP_SECONDS, TICKS, Packet, departures
from studio import FPS

NTP_ERA = 2_208_988_800 * 10**9
MISP_AHEAD = 28_999_918_000
PICTURE_PID, MAP_PID = 0x100, 0x1000


def with_sei(picture: bytes, hevc: bool, kind: int, message: bytes) -> bytes:
    unit = bytearray(b"\x4e\x01" if hevc else b"\x06")
    for byte in bytes([kind, len(message)]) + message + b"\x80":
        unit += bytes([3, byte] if byte <= 3 and unit.endswith(b"\0\0") else [byte])
    slice_at = picture.rindex(b"\0\0\1")
    return picture[:slice_at] + b"\0\0\1" + unit + picture[slice_at:]


def misb_time(ns: int) -> bytes:
    count = ((ns + MISP_AHEAD) // 1000).to_bytes(8, "big")
    return b"MISPmicrosectime\x1f" + b"\xff".join(count[at:at + 2] for at in range(0, 8, 2))


def hevc_time_code(ns: int) -> bytes:
    second, frame = divmod((ns * FPS + 10**9 // 2) // 10**9, FPS)
    local = time.localtime(second)
    label = f"{frame:09b}{local.tm_sec:06b}{local.tm_min:06b}{local.tm_hour:05b}"
    return int(f"011000000100{label}0000010000", 2).to_bytes(6, "big")


def table(kind: int, body: bytes) -> bytes:
    section = struct.pack(">BHHBH", kind, 0xb000 + len(body) + 9, 1, 0xc1, 0) + body
    crc = 0xffffffff
    for byte in section:
        crc ^= byte << 24
        for _ in range(8):
            crc = crc << 1 ^ (0x104c11db7 if crc >> 31 else 0)
    return b"\0" + section + crc.to_bytes(4, "big")


def pes_stamp(prefix: int, ticks: int) -> bytes:
    return struct.pack(">BHH", prefix << 4 | ticks >> 29 & 14 | 1, ticks >> 14 & 0xffff | 1, ticks << 1 & 0xffff | 1)


class Encoder:
    def __init__(self, way: str, hevc: bool, to: tuple[str, int], clock_at_first: int) -> None:
        self.way, self.hevc, self.to, self.clock_at_first = way, hevc, to, clock_at_first
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.counts = dict.fromkeys((0, MAP_PID, PICTURE_PID), 0)

    def send(self, packet: Packet) -> None:
        clock = self.clock_at_first + packet.pts * 10**9 // TICKS
        origin = self.clock_at_first * 9 // 10**5 if self.way == "pts" else 900_000
        pts, dts = (origin + ticks * 90000 // TICKS for ticks in (packet.pts, packet.dts))
        picture = packet.data
        if self.way == "misb":
            picture = with_sei(picture, self.hevc, 5, misb_time(clock))
        if self.way == "timecode" and packet.pts * FPS // TICKS % 6 != 5:
            picture = with_sei(picture, self.hevc, 136, hevc_time_code(clock))
        if self.way != "rtcp":
            return self.send_pes(picture, pts, dts, packet.key)
        if packet.key:
            report = struct.pack(">BBHIQIII", 0x80, 200, 6, 1, (clock + NTP_ERA << 32) // 10**9 % 2**64, pts, 0, 0)
            self.socket.sendto(report, (self.to[0], self.to[1] + 1))
        self.send_rtp(picture, pts)

    def count(self, pid: int) -> int:
        self.counts[pid] += 1
        return self.counts[pid]

    def send_rtp(self, picture: bytes, ticks: int) -> None:
        units = picture.split(b"\0\0\1")[1:]
        for place, unit in enumerate(units, 1):
            header = struct.pack(">BBHII", 0x80, 96 + 128 * (place == len(units)), self.count(0) % 2**16, ticks, 1)
            self.socket.sendto(header + unit.rstrip(b"\0"), self.to)

    def send_pes(self, picture: bytes, pts: int, dts: int, key: bool) -> None:
        if key:
            self.send_ts(0, table(0, struct.pack(">HH", 1, 0xe000 | MAP_PID)))
            track = struct.pack(">HH", 0xe000 | PICTURE_PID, 0xf000)
            self.send_ts(MAP_PID, table(2, track + (b"\x24" if self.hevc else b"\x1b") + track))
        body = b"\x84\xc0\x0a" + pes_stamp(3, pts) + pes_stamp(1, dts) + picture
        self.send_ts(PICTURE_PID, b"\0\0\1\xe0" + len(body).to_bytes(2, "big") + body)

    def send_ts(self, pid: int, payload: bytes) -> None:
        for at in range(0, len(payload), 182):
            piece = payload[at:at + 182]
            header = struct.pack(">BHB", 0x47, pid | 0x4000 * (at == 0), 0x30 | self.count(pid) % 16)
            self.socket.sendto(header + bytes([183 - len(piece), 0]) + piece.rjust(182, b"\xff"), self.to)


def main(first_exposure: int, host: str, plans: list[list[str]]) -> None:
    slowings: list[float] = []
    signal.signal(signal.SIGUSR1, lambda *_: slowings.append(0.2))
    began = (time.time_ns() - first_exposure) / 1e9
    encoders, streams = {}, []
    for way, loop, port, delay_ms, ahead_ms in plans:
        clock_at_first = first_exposure + round(float(ahead_ms) * 1e6)
        encoders[port] = Encoder(way, "hevc" in Path(loop).name, (host, int(port)), clock_at_first)
        streams.append(departures(Path(loop), int(delay_ms) / 1e3, int(began / LOOP_SECONDS), port))
    for leaves, port, packet in heapq.merge(*streams, key=lambda departure: departure[0]):
        if leaves >= began:
            time.sleep(max(leaves + sum(slowings) - (time.time_ns() - first_exposure) / 1e9, 0))
            encoders[port].send(packet)


if __name__ == "__main__":
    main(int(sys.argv[1]), sys.argv[2], [plan.split(":") for plan in sys.argv[3:]])
