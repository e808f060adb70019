#!/usr/bin/python3
"""When: A camera of 10 fps, whose stamps count frames, has a declared delay and 15 ms of jitter. It drops one frame.
Then: It stays `unsynced`, though the manual says that a step of whole periods passes for a drop after 10 s.

Control: it drops none.

Likely cause: `judge_step` runs once, on a line through five points, which is over 3 ms off. `slower_by_` then stays.
"""
import random
import subprocess
import time

import faultlib
from faultlib import need
from storelib import xxh3
from tapelib import X264, Tape


def check(control):
    show = faultlib.Cluster().up()
    tape = Tape(show, 40, rate=10, codec=X264 + ' -bf 0 -g 10 -omit_video_pes_length 0')
    stream, cameras = faultlib.read(tape.path), ['one', 'two', 'three', 'four']
    starts = [at for at in range(0, len(stream), 188) if stream[at + 1:at + 3] == b'\x41\0'][1:]
    pipes = [show.start('ingest', name, '--free-running', '--declared-delay-ms', 50, stdin=subprocess.PIPE, bufsize=0)
             for name in cameras]
    watch = show.watch(cameras, '--complete')
    origin = time.time() + 3
    for number, (first, end) in enumerate(zip([0, *starts], [*starts, len(stream)])):
        exposure = origin + (number + (number >= 120 and not control)) / 10
        for jitter, index in sorted((random.uniform(0, 0.015), index) for index in range(len(pipes))):
            time.sleep(max(0, exposure + jitter - time.time()))
            pipes[index].stdin.write(stream[first:end])
    time.sleep(3)
    numbers = {xxh3(data): number for number, _, _, data in tape.frames}
    last = {frame['camera']: numbers[int(frame['hash'])] for frame in watch.stop().frames()}
    need(len(last) == len(cameras), 'they were not all aligned before the drop')
    stuck = sum(number < 120 for number in last.values())
    return not stuck, f'{stuck} of {len(cameras)} cameras had no aligned frame in the last 28 s'


faultlib.main(check, tools=('ffmpeg',), namespace=True)
