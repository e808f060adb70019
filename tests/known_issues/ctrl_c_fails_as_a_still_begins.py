#!/usr/bin/python3
"""When: Stops `record` just as one encoder hangs.
Then: It exits with 2 after 15 s, and the other cameras' files end early until it is run again.

One of two encoders hangs (or its screen stands still), and 0.3 s later `record` gets Ctrl-C. It should succeed.

In the control the encoder is killed instead.

Likely cause, when it was found: the recorder is still waiting for that camera's next frame.
"""
import os
import signal
import time

import faultlib
from showlib import camera, ctrl_c, started


def check(control):
    show = started('cap')
    camera(show, 'stage')
    screen = camera(show, 'screen', sound='aac')
    time.sleep(6)
    record, began = show.start('record', 'stage', 'screen', '--to', show.path('take')), time.time()
    time.sleep(5)
    screen.send_signal(signal.SIGKILL if control else signal.SIGSTOP)
    time.sleep(float(os.environ.get('AFTER_S', 0.3)))
    return ctrl_c(show, record, began)


faultlib.main(check, tools=('ffmpeg',), namespace=True)
