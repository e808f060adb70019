#!/usr/bin/python3
"""When: Uses a declared delay with a muxer that holds each picture until four tracks of sound have passed it.
Then: Aligned times are up to 14 ms late, most of all in the first seconds.

Few pictures come without a wait, so the quickest so far is not the one that the delay describes. The script plays
the muxer's timing for eight cameras, whose sound has different phases. In the control no picture waits.
"""
import shlex
import subprocess
import time

import faultlib
import medialib as m
from faultlib import need

CAMERAS, SECONDS, DELAY = 8, 20, 0.05
SOUND_PERIODS = [samples / 48000 for samples in (1024, 1152, 1536, 960)]


def check(control):
    show = faultlib.Cluster().up()
    stream = subprocess.check_output(shlex.split(
        f'{m.FFMPEG} -f lavfi -i testsrc2=s=64x36:r=30:d={SECONDS} -c:v libx264 -tune zerolatency -g 30 {m.TS} -'))
    starts = [at for at in range(0, len(stream), 188) if stream[at + 1:at + 3] == b'\x41\0'][1:]
    pictures = [stream[start:end] for start, end in zip([0, *starts], [*starts, len(stream)])]
    names = [f'camera-{number}' for number in range(CAMERAS)]
    ingests = [show.start('ingest', name, '--free-running', '--declared-delay-ms', round(DELAY * 1000),
                          stdin=subprocess.PIPE, bufsize=0) for name in names]
    watch = show.watch(names)
    time.sleep(4)

    def wait(camera, number):
        if control or camera == 0:
            return 0
        return max(-(number / 30 + camera * 0.0071 * track) % period for track, period in enumerate(SOUND_PERIODS, 1))

    began = time.time()
    for when, camera, number in sorted((number / 30 + wait(camera, number), camera, number)
                                       for camera in range(CAMERAS) for number in range(len(pictures))):
        time.sleep(max(began + when - time.time(), 0))
        ingests[camera].stdin.write(pictures[number])
    frames = watch.stop().frames()
    true = {frame['seq']: frame['capture_ns'] for frame in frames if frame['camera'] == names[0]}
    errors = [abs(frame['capture_ns'] - true[frame['seq']]) / 1e6 for frame in frames if frame['seq'] in true]
    need(len(true) > 300, 'the camera with no sound was hardly live')
    wrong = sum(error > 4.15 for error in errors)
    return not wrong, f'{wrong} of {len(errors)} aligned pictures are over 4.15 ms wrong, and one {max(errors):.1f} ms'


faultlib.main(check, tools=('ffmpeg',), namespace=True)
