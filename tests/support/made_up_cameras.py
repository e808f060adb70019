"""Publishes genlocked cameras cam-0, cam-1 and so on, until SIGTERM. Usage: made_up_cameras.py COUNT FRAME_BYTES"""
import signal
import sys
import threading
import time

import framealign

FPS = 60
TICKS_PER_FRAME = 1500


def main(count: int, frame_bytes: int) -> bool:
    stopping = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stopping.set())
    with framealign.Publisher() as publisher:
        cameras = [publisher.open_camera(f"cam-{number}", FPS) for number in range(count)]
        start = framealign.now_ns()
        number = 0
        while not stopping.is_set():
            exposure = start + number * 10**9 // FPS
            time.sleep(max(exposure - framealign.now_ns(), 0) / 1e9)
            for camera in cameras:
                if number % FPS == 0:
                    camera.anchor(number * TICKS_PER_FRAME, exposure)
                camera.send(number.to_bytes(frame_bytes, "little"), number * TICKS_PER_FRAME, key=number % FPS == 0)
            number += 1
        return publisher.finish(60)


if __name__ == "__main__":
    sys.exit(0 if main(int(sys.argv[1]), int(sys.argv[2])) else 1)
