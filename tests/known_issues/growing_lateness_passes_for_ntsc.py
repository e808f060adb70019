#!/usr/bin/python3
"""A camera of exactly 60 fps has a declared delay, and its path slows by 60 ms a minute. `ingest` takes it for a
camera of 59.94, even with --fps 60, so its frames stay in groups while they fall ever further behind.

--control keeps the path steady.
"""
import os
import subprocess
import time

from faultlib import FFMPEG, PLAIN_TS, X264, Cluster, main, need

SECONDS = 45
TS_PACKET_BYTES = 188
STARTS_A_PICTURE = b'\x47\x41\x00'


def encoded_pictures():
    stream = subprocess.check_output([*FFMPEG, '-f', 'lavfi', '-i', f'testsrc2=s=128x72:r=60:d={SECONDS}', *X264,
                                      '-tune', 'zerolatency', '-g', '60', *PLAIN_TS, '-'])
    starts = [at for at in range(0, len(stream), TS_PACKET_BYTES) if stream.startswith(STARTS_A_PICTURE, at)][1:]
    return [stream[start:end] for start, end in zip([0, *starts], [*starts, len(stream)])]


def check(control):
    pictures, cluster = encoded_pictures(), Cluster().up()
    paces = {'steady': 1, 'slowing': 1 if control else 1.001}
    ingests = {name: cluster.start('ingest', name, '--fps', 60, '--declared-delay-ms', 50, stdin=subprocess.PIPE)
               for name in paces}
    watch = cluster.watch(list(paces))
    start = time.monotonic() + 8
    for due, name, picture in sorted((start + number * pace / 60, name, picture)
                                     for name, pace in paces.items() for number, picture in enumerate(pictures)):
        time.sleep(max(due - time.monotonic(), 0))
        os.write(ingests[name].stdin.fileno(), picture)
    pairs = [group['frames'] for group in watch.stop().groups() if len(group.get('frames', ())) == 2]
    need(len(pairs) > 120, 'the cameras were never aligned')
    apart = max(abs(one['seq'] - other['seq']) for one, other in pairs)
    return apart < 2, f'frames of one group were captured up to {apart} periods apart'


main(check, tools=('ffmpeg',), seconds=120)
