"""Cameras of real H.264 at 8 Mbps, for measurements."""
import subprocess
import sys
from pathlib import Path

from cluster import Cluster, wait_until
from studio import FFMPEG

SUPPORT = Path(__file__).parent
CAMERAS_IN_A_PROCESS = 40
ONE_GOP = ("-v fatal -f lavfi -i testsrc2=s=640x360:r=60,noise=alls=12:allf=t -frames:v 60 -c:v libx264 "
           "-preset veryfast -x264-params aud=1:bframes=0:scenecut=0:nal-hrd=cbr -b:v 8M -maxrate 8M -bufsize 1M")


def start_cameras(cluster: Cluster, count: int) -> list[str]:
    gop = cluster.folder / "gop.h264"
    subprocess.check_call([*FFMPEG, *ONE_GOP.split(), gop])
    cluster.environment["PYTHONPATH"] = str(cluster.program.parent / "python")
    names = [f"cam-{number}" for number in range(count)]
    for first in range(0, count, CAMERAS_IN_A_PROCESS):
        cluster.start(sys.executable, "-B", SUPPORT / "looped_cameras.py", gop, *names[first:][:CAMERAS_IN_A_PROCESS])
    wait_until(lambda: len(cluster.status()["cameras"]) == count, "every camera has begun")
    return names
