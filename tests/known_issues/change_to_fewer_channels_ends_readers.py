#!/usr/bin/python3
"""When: An encoder restarts with mono MP2 for stereo AAC, while GStreamer reads `serve`.
Then: The reader ends, since the program's table has a new version.

Silence at the old PID would be chosen by every new ffmpeg, for its channels. In the control the MP2 is stereo.
"""
import shlex
import subprocess
import time

import faultlib
import medialib as m
from faultlib import need


def check(control):
    show = faultlib.Cluster().up()
    camera = m.Camera(show, 'stage', sound='aac -ac 2')
    m.wait_aligned(show, 'stage', 'stage.audio')
    serve = show.start('serve', 'stage')
    served = faultlib.spawn(['tail', '-s', '0.05', '-c', '+1', '-f', serve.out], stdout=subprocess.PIPE)
    reader = faultlib.spawn(shlex.split(
        'gst-launch-1.0 -q fdsrc ! tsdemux name=d d. ! queue ! h264parse ! fakesink d. ! queue ! aacparse ! fakesink'),
        stdin=served.stdout)
    time.sleep(6)
    need(reader.poll() is None, 'it did not play')
    camera.stop()
    camera.start(sound=f'mp2 -ac {2 if control else 1}')
    time.sleep(8)
    return reader.poll() is None, f'the reader has ended: {reader.poll() is not None}'


faultlib.main(check, tools=('ffmpeg', 'gst-launch-1.0'), namespace=True)
