#!/usr/bin/python3
"""A camera changes from H.264 to HEVC while ffmpeg reads `serve` through a pipe. The picture moves to another PID,
which a running ffmpeg does not look at, so it waits for good. Over SRT, `serve` hangs up so that it calls again.

--control restarts the encoder with the same codec.
"""
import subprocess
import time

from faultlib import FFMPEG, PLAIN_TS, PROGRAM, Cluster, kill, main, need, read, spawn, wait_for


def start_camera(cluster, codec):
    encoder = spawn([*FFMPEG, '-re', '-f', 'lavfi', '-i', 'testsrc2=s=160x90:r=30', '-c:v', codec, '-preset',
                     'ultrafast', '-tune', 'zerolatency', '-g', 30, *PLAIN_TS, '-'], stdout=subprocess.PIPE)
    return encoder, cluster.start('ingest', 'cam', '--declared-delay-ms', 50, stdin=encoder.stdout)


def check(control):
    cluster = Cluster().up()
    first = start_camera(cluster, 'libx264')
    cluster.watch_live(['cam']).stop()
    serve = spawn([PROGRAM, 'serve', 'cam', '--settings', cluster.settings], stdout=subprocess.PIPE)
    listing = cluster.path('pictures')
    reader = spawn([*FFMPEG, '-analyzeduration', 500000, '-i', '-', '-fps_mode', 'passthrough', '-flush_packets', 1,
                    '-f', 'framecrc', listing], stdin=serve.stdout)
    need(wait_for(lambda: read(listing).count(b'\n') > 60, 20), 'the reader got no pictures')
    kill(*first)
    time.sleep(4)
    before = read(listing).count(b'\n')
    start_camera(cluster, 'libx264' if control else 'libx265')
    cluster.watch_live(['cam']).stop()
    goes_on = wait_for(lambda: reader.poll() is not None or read(listing).count(b'\n') > before + 60, 15)
    return goes_on, 'the reader goes on or ends' if goes_on else 'the reader waits with no pictures'


main(check, tools=('ffmpeg',))
