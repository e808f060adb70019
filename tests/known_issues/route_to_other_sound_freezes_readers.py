#!/usr/bin/python3
"""When: Routes to a camera with another codec of sound.
Then: ffmpeg freezes for 10 s, and GStreamer for good.

A destination is routed from a camera with AAC to one with MP2. Readers may miss that sound, but their pictures must
go on.

The readers are a stock ffmpeg that remuxes, and a plain GStreamer pipeline. Control: both cameras have AAC.

Likely cause, when it was found: Splicer::can_cut_to (src/media/router/splicer.cpp) compares only the pictures'
codec. TsBatcher::learn_format then moves the sound to another PID, and no silence goes on on the old one, for which
ffmpeg waits. The new program map ends tsdemux's pads, as in serve_late_sound_ends_gstreamer.
"""
import os
import shlex
import subprocess
import time
from fractions import Fraction

import faultlib
from clientlib import start_cluster
from faultlib import need, spawn
from medialib import FFMPEG
from tapelib import Player, Router, Tape


def check(control):
    show = start_cluster()
    stage, crane, sound, other = (
        Tape(show, 32),
        Tape(show, 32),
        Tape(show, 32, codec='-c:a aac'),
        Tape(show, 32, codec='-c:a aac'),
    )
    if not control:
        data = subprocess.check_output(
            shlex.split(f'{FFMPEG} -f lavfi -i anoisesrc=r=48000 -t 32 -c:a mp2 -b:a 128k -f mp2 -')
        )
        other.frames = [(n, n, True, data[384 * n:384 * (n + 1)]) for n in range(len(data) // 384)]
        other.format, other.rate = int.from_bytes(b'MPGA', 'little'), Fraction(48000, 1152)
    player = Player().add('stage', stage).add('stage.audio', sound).add('crane', crane).add('crane.audio', other).play()
    router = Router(show, '--destination', 'program=stage')
    player.until(3)
    url, files = router.url('program'), {'ffmpeg': show.path('remuxed.ts'), 'GStreamer': show.path('shown.h264')}
    spawn(
        [
            *shlex.split(FFMPEG),
            '-analyzeduration',
            500000,
            '-i',
            url,
            '-c',
            'copy',
            '-flush_packets',
            1,
            '-f',
            'mpegts',
            files['ffmpeg'],
        ]
    )
    spawn(
        [
            'gst-launch-1.0',
            '-q',
            'srtsrc',
            'uri=' + url.replace('latency=40000', 'latency=120'),
            *'! tsdemux ! queue ! h264parse ! video/x-h264,stream-format=byte-stream ! filesink buffer-mode=2'
            f' location={files["GStreamer"]}'.split(),
        ]
    )
    player.until(11)
    need(all(faultlib.read(path) for path in files.values()), 'a reader wrote nothing')
    if router.route('program', 'crane')[0] != 0:
        return not control, 'the route was refused'
    sizes, grew, freeze = {}, {}, dict.fromkeys(files, 0)
    while time.time() < player.began + 28:
        time.sleep(0.05)
        for name, path in files.items():
            if sizes.get(name) != (size := os.path.getsize(path)):
                sizes[name], grew[name] = size, time.time()
            freeze[name] = max(freeze[name], round(time.time() - grew[name], 1))
    return max(freeze.values()) < 2, f'seconds for which each put out nothing, of 16 after the route: {freeze}'


faultlib.main(check, tools=('ffmpeg', 'gst-launch-1.0'), namespace=True)
