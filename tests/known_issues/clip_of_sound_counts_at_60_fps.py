#!/usr/bin/python3
"""The sound of a camera of 25 fps is clipped without its picture. Its timecode counts at 60 fps, and does not say so,
so it differs from that of the picture's clip of the same time. MovieLayout::rate() knows only its own file's picture.

--control has a camera of 60 fps.
"""
import glob
import re
import subprocess
import time

from faultlib import FFMPEG, PLAIN_TS, X264, Cluster, main, need, spawn


def check(control):
    cluster = Cluster().up()
    source = f'testsrc2=s=128x72:r={60 if control else 25},realtime[out0];sine=r=48000[out1]'
    encoder = spawn([*FFMPEG, '-f', 'lavfi', '-i', source, *X264, '-tune', 'zerolatency', '-g', 25, '-c:a', 'mp2',
                     '-max_interleave_delta', 1, '-muxdelay', 0, *PLAIN_TS, '-'], stdout=subprocess.PIPE)
    cluster.start('ingest', 'cam', '--declared-delay-ms', 200, stdin=encoder.stdout)
    cluster.watch_live(['cam'], seconds=50).stop()
    time.sleep(10)
    start, end = (time.strftime('%T.8', time.localtime(time.time() - ago)) for ago in (8, 6))
    found = []
    for name in ('cam', 'cam.audio'):
        need(cluster.run('clip', name, '--start', start, '--end', end, '--to', cluster.path(name))[0] == 0, 'no clip')
        probed = subprocess.run(['ffprobe', *glob.glob(cluster.path(name) + '/*.mp4')[:1]], capture_output=True)
        found += re.findall(rb'\d\d:\d\d:\d\d:\d\d', probed.stderr)[:1]
    need(len(found) == 2, 'a file has no timecode')
    return found[0] == found[1], f'the picture and the sound start at {found}'


main(check, tools=('ffmpeg', 'ffprobe'))
