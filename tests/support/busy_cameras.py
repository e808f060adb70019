"""Cameras of real sizes and rates, for measurements."""
import itertools
import json
import multiprocessing
import os
import subprocess
import time

import framealign
from cluster import Cluster, wait_until

GOP, FPS = 60, 60


def publish(cluster: Cluster, count: int, mbps: float, size: str) -> None:
    """Every camera repeats one GOP, which has B-frames. Their keyframes come at different times."""
    clip = cluster.folder / "clip.ts"
    subprocess.run(f"ffmpeg -v error -f lavfi -i testsrc2=s={size}:r={FPS} -frames {GOP} -c:v libx264 -bf 2 "
                   f"-preset veryfast -b:v {0.925 * mbps}M {clip}".split(), check=True)
    stream = subprocess.check_output(f"ffmpeg -v error -i {clip} -c copy -f h264 -".split())
    packets = json.loads(subprocess.check_output(f"ffprobe -v error -show_packets -of json {clip}".split()))["packets"]
    ends = list(itertools.accumulate(int(packet["size"]) for packet in packets))
    frames = [(stream[start:end], packet["pts"] - packet["dts"])
              for start, end, packet in zip([0, *ends], ends, packets)]
    os.environ.update(cluster.environment)
    with framealign.Publisher() as publisher:
        h264 = int.from_bytes(b"H264", "little")
        cameras = [publisher.open_camera(f"camera-{n}", FPS, format=h264, genlocked=True) for n in range(count)]
        start, tick, buffering = framealign.now_ns(), 90000 // FPS, 12
        for number in itertools.count(GOP):
            exposure = start + (number - GOP) * 10**9 // FPS
            time.sleep(max(exposure + buffering * 10**9 // FPS - framealign.now_ns(), 0) / 1e9)
            for offset, camera in enumerate(cameras):
                place = (number + 7 * offset) % GOP
                if place == 0:
                    camera.anchor(number * tick, exposure)
                camera.send(frames[place][0], number * tick + frames[place][1], number * tick, key=place == 0)


def start_busy_cameras(cluster: Cluster, count: int, mbps: float, size: str = "1920x1080") -> None:
    """They are called camera-0 and so on. It returns once they are on air."""
    cameras = multiprocessing.Process(target=publish, args=(cluster, count, mbps, size), daemon=True)
    cameras.start()
    cluster.cleanup.callback(cameras.kill)
    wait_until(lambda: [c["state"] for c in cluster.status()["cameras"]] == ["on_air"] * count, "cameras are on air")
