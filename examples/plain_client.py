"""Prints live groups from a gateway's local socket, with no library: plain_client.py SOCKET CAMERA..."""
import io
import os
import socket
import struct
import sys
import time
from typing import Any

HELLO, WELCOME, GOODBYE, WATCH, GROUP_FRAME, GROUP_SEAL, READY, TROUBLE = 1, 2, 3, 48, 50, 51, 52, 55
path, cameras, cursor = sys.argv[1], sys.argv[2:], b""
instance = os.urandom(8)


def text(raw: bytes) -> bytes:
    return struct.pack("<I", len(raw)) + raw


def take(source: io.BufferedIOBase, layout: str) -> tuple[Any, ...]:
    return struct.unpack("<" + layout, source.read(struct.calcsize("<" + layout)))


def take_text(source: io.BufferedIOBase) -> bytes:
    return source.read(take(source, "I")[0])


def send(kind: int, body: bytes = b"") -> int:
    link.sendall(struct.pack("<II", kind | len(body) << 8, 0) + body)
    return time.monotonic_ns()


while True:
    try:
        with socket.socket(socket.AF_UNIX) as link, link.makefile("rb") as stream:
            link.settimeout(0.75)
            link.connect(path)
            send(HELLO, struct.pack("<IHB", 0x4E4C4146, 1, 4) + text(b"example") + instance)
            names = struct.pack("<I", len(cameras)) + b"".join(text(camera.encode()) for camera in cameras)
            send(WATCH, bytes(4) + names + struct.pack("<?q", False, 1_400_000_000) + bytes(28) + text(cursor))
            frames = []
            while True:
                first, payload_bytes = take(stream, "II")
                kind, body = first & 0xFF, io.BytesIO(take(stream, f"{first >> 8}s")[0])
                payload = stream.read(payload_bytes)
                if kind == WELCOME:
                    asked_at = [send(READY) for _ in range(8)]
                elif kind in (GOODBYE, TROUBLE):
                    print(take_text(body).decode(), file=sys.stderr)
                elif kind == GROUP_FRAME:
                    frames.append((take_text(body).decode(), payload))
                elif kind == GROUP_SEAL:
                    _attempt, number, _instant, _due, _era, waited, shelf_life, _sent, gaps = take(body, "IQqqIqqqI")
                    if time.monotonic_ns() > asked_at.pop(0) + waited + shelf_life:
                        break  # Too old to show. Starting again from the cursor names its frames in gaps.
                    for _ in range(gaps):
                        print("gap: {} run {} seq {} to {}".format(take_text(body).decode(), *take(body, "QQQB")))
                    for camera, data in frames:
                        print(f"group {number}: {camera} has {len(data)} bytes", flush=True)
                    _late_blind_added_dropped = [[take_text(body) for _ in range(*take(body, "I"))] for _ in range(4)]
                    cursor, frames = take_text(body), []
                    asked_at.append(send(READY))
    except (FileNotFoundError, ConnectionError, TimeoutError, struct.error):  # The gateway is away.
        sys.stdout.flush()  # This ends the program if the error was its own output's.
        time.sleep(0.1)
