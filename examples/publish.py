"""Publishes ten seconds of a made-up camera, at 60 frames a second, under the name on the command line."""
import sys
import time

import framealign

with framealign.Publisher() as publisher:
    camera = publisher.open_camera(sys.argv[1] if len(sys.argv) > 1 else "cam-1", fps=60)
    start = framealign.now_ns()
    for number in range(600):
        exposure = start + number * 10**9 // 60
        pts = (exposure - start) * 90_000 // 10**9  # the time, and not a count of frames
        time.sleep(max(exposure - framealign.now_ns(), 0) / 1e9)
        camera.anchor(pts, exposure)
        camera.send(number.to_bytes(8, "little"), pts, key=number % 60 == 0)
    sys.exit(0 if publisher.finish() else "not everything was saved")
