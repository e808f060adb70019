#!/usr/bin/python3
"""When: Sends sound alone as MP3.
Then: It is `unsynced` for good after 3 s.

ffmpeg sends sound alone as MP3, with true time-of-day stamps, as in the recipe for commentary. `serve` passes it on.

It should stay live. The control turns off the encoder's bit reservoir, so that its delay never changes.

Likely cause, when it was found: src/media/timing/clock_evidence.cpp compares the least delay of the last 3 s with
the least ever seen, which is never forgotten, and allows 4.15 ms. So any lasting rise in an encoder's buffering is
taken for a clock that falls behind (src/media/timing/sound_timer.cpp).
"""
import time

import faultlib
from faultlib import need, note, read
from medialib import Camera, absolute, missing, sounds, stop


def check(control):
    cluster = faultlib.Cluster().up()
    camera = Camera(cluster, 'commentary', picture=False, sound='libmp3lame' + ' -reservoir 0' * control, start=False)
    time.sleep(4)
    serve = cluster.start('serve', 'commentary')
    camera.start()
    began, ages = time.time(), []
    for _ in range(4):
        time.sleep(5)
        now, so_far = time.time(), read(camera.sent[0])
        with open(cluster.path('so-far.ts'), 'wb') as file:
            file.write(so_far)
        ages.append(round(1000 * (now - absolute(sounds(cluster.path('so-far.ts'))[-1][0]))))
    ended = time.time()
    time.sleep(2)
    stop(serve)
    camera.stop()
    note(f'ms since the newest stamp, every 5 s: {ages}')
    note(camera.log().splitlines()[-1])
    lost, due = missing(camera.sounds(), sounds(serve.out), began + 8, ended)
    need(due > 400 and ages[-1] < ages[0] + 80, 'the encoder did fall behind')
    return len(lost) < due / 20, f'{len(lost)} of {due} frames, from 8 s after the start, were not live'


faultlib.main(check, tools=('ffmpeg',), namespace=True)
