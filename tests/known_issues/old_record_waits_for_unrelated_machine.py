#!/usr/bin/python3
"""When: The nodes are upgraded and `record` is not (FRAMEALIGN_OLD_BUILD). One of its cameras has ended its take, an
unrelated machine dies, and `record` gets Ctrl-C 8 s later.
Then: Its files stop before that death, and it exits with 2.

Control: that machine is shut down properly.

Cause: stores put any machine's silence in `unheard_ns` of a released camera, and older outputs skip `of_another`.
"""
import os
import signal
import time

import faultlib
from faultlib import exit_code, kill, main, need
from oplib import Show, files_of, pictures_in, stop_all


def check(control):
    old = os.path.join(need(os.environ.get('FRAMEALIGN_OLD_BUILD'), 'set FRAMEALIGN_OLD_BUILD'), 'framealign')
    show = Show().up()
    unrelated = show.start_machine('unrelated')
    show.test_picture('stage')
    short = show.test_picture('short')
    show.watch_live(['stage', 'short']).stop()
    faultlib.PROGRAM = old
    record = show.start('record', 'stage', 'short', '--to', show.path('iso'))
    time.sleep(4)
    short.terminate()
    time.sleep(4)
    stop_all([unrelated]) if control else kill(unrelated)
    time.sleep(8)
    record.send_signal(signal.SIGINT)
    code = exit_code(record, 25)
    pictures = len(pictures_in(*files_of(show.path('iso'), 'stage')))
    return code == 0, f'`record` exited with {code}, and wrote {pictures} of about 960 pictures'


main(check, tools=('ffmpeg',))
