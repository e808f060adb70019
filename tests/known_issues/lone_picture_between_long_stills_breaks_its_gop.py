#!/usr/bin/python3
"""A screen with no sound and no B-frames is still for 10 s, changes for one picture, and is still for 10 s more. That
picture is `unsynced`, so live outputs and replays lack it and the rest of its GOP. encoders.md: "A still picture
costs nothing, however long it lasts", and "Streams and decoders show" one picture alone after a still.

Likely cause: the first picture of a run that goes on with no keyframe waits for a successor, and leaves only with the
next flush, 8 s late. Which stage holds it was not traced. A lone keyframe is aligned, as is a picture beside sound.

--control has stills of 4 s.
"""
import subprocess
import time

from faultlib import FFMPEG, PLAIN_TS, X264, Cluster, main, need, spawn

FPS = 30


def start_screen(cluster, name, *words):
    """Returns a function that gives the encoder so many pictures."""
    encoder = spawn([*FFMPEG, '-f', 'rawvideo', '-pix_fmt', 'yuv420p', '-s', '128x72', '-framerate', 90000,
                     '-use_wallclock_as_timestamps', 1, '-probesize', 32, '-i', '-', '-copyts', '-fps_mode',
                     'passthrough', '-enc_time_base', '1:90000', *X264, '-x264-params', f'fps={FPS}/1:force-cfr=1',
                     '-g', FPS, '-sc_threshold', 0, *words, '-mpegts_copyts', 1, '-muxdelay', 0, *PLAIN_TS, '-'],
                    stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    cluster.start('ingest', name, stdin=encoder.stdout)
    time.sleep(2)

    def show(count):
        first = int(time.time() * FPS) + 1
        for number in range(first, first + count):
            time.sleep(max(number / FPS - time.time(), 0))
            encoder.stdin.write(bytes([number % 200]) * (128 * 72 * 3 // 2))

    return show


def check(control):
    cluster = Cluster().up()
    show = start_screen(cluster, 'screen', '-tune', 'zerolatency')
    watch = cluster.watch(['screen'])
    show(8 * FPS + 10)
    time.sleep(3)
    before = len(watch.frames())
    need(before > 3 * FPS and watch.frames()[-1]['seq'] >= 8 * FPS + 8, 'the screen did not go live')
    time.sleep(1 if control else 7)
    show(1)
    time.sleep(4 if control else 10)
    lone = len(watch.frames()) - before
    show(3 * FPS)
    time.sleep(3)
    after = len(watch.frames()) - before - lone
    is_right = lone > 0 and after >= 3 * FPS - 1
    return is_right, f'a live output got {lone} of 1 lone picture, and {after} of the {3 * FPS} after the next still'


main(check, tools=('ffmpeg',))
