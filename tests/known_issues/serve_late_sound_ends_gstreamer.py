#!/usr/bin/python3
"""When: A camera's sound starts late in `serve`.
Then: A plain GStreamer reader ends.

A plain GStreamer pipeline shows a camera from `serve`. It must go on when that camera's sound starts, 8 s in.

Control: the sound is there from the start.

Likely cause, when it was found: TsMuxer::start_tables (src/media/out/ts_muxer.cpp) announces a new program map, on
which tsdemux ends its pads and makes new ones, which gst-launch does not link. That is partly GStreamer's way, but
outputs.md does not warn of it, and router.md says only that readers "may miss" such sound.
"""
import os

import faultlib
from clientlib import start_cluster
from faultlib import need, spawn
from medialib import pictures
from tapelib import Player, Tape


def check(control):
    show = start_cluster()
    picture, sound = Tape(show, 22), Tape(show, 22, codec='-c:a aac')
    player = Player().add('stage', picture).add('stage.audio', sound, start=0 if control else 8).play()
    player.until(0)
    pipe, shown = show.path('stream'), show.path('shown.h264')
    os.mkfifo(pipe)
    reader = spawn(
        f'gst-launch-1.0 -q filesrc location={pipe} ! tsdemux ! queue ! h264parse !'
        f' video/x-h264,stream-format=byte-stream ! filesink buffer-mode=2 location={shown}'.split()
    )
    show.start('serve', 'stage', '--to', pipe)
    player.until(18)
    ended, numbers = reader.poll() is not None, picture.numbers()
    last = max(need([numbers.get(md5, -1) for _, md5 in pictures(shown)], 'GStreamer showed nothing')) / 30
    return (
        not ended and last > 15,
        f'GStreamer {"has ended" if ended else "runs"}; its last picture is from {last:.1f} s',
    )


faultlib.main(check, tools=('ffmpeg', 'gst-launch-1.0'), namespace=True)
