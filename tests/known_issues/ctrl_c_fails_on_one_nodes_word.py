#!/usr/bin/python3
"""When: Stops a recording by pattern while one node takes an idle machine for silent.
Then: `record` goes on for 15 s, and exits with 2.

`record 'stage*'` runs. Node c restarts, and while it is down an idle capture machine says goodbye to a and b.

Ctrl-C should end the take at that moment. In the control that machine leaves before c stops. With CUT=1, the machine
stays, and only its path to c is cut.

Likely cause, when it was found: one node's word of a silent machine is enough to make a pattern wait.
"""
import os
import time

import faultlib
from showlib import camera, ctrl_c, started


def check(control):
    show = started('cap', 'other')
    camera(show, 'stage')
    time.sleep(5)
    record, began = show.start('record', 'stage*', '--to', show.path('take')), time.time()
    time.sleep(3)
    if os.environ.get('CUT'):
        control or show.net.cut('other', 'c')
    else:
        for label in ('other', 'c') if control else ('c', 'other'):
            show.stop(label)
            time.sleep(1)
        show.node('c')
    time.sleep(8)
    return ctrl_c(show, record, began)


faultlib.main(check, tools=('ffmpeg',), namespace=True)
