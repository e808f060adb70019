#!/usr/bin/python3
"""When: A recording by pattern is stopped within 75 s of the death of a machine that had none of its cameras.
Then: `record` waits 15 s, and exits with 2.

Control: that machine is shut down properly.

Cause: a dead machine cannot be told from one that is cut off, and has begun a camera that matches.
"""
import signal
import time

from faultlib import exit_code, kill, main
from oplib import Show, stop_all


def check(control):
    show = Show().up()
    unrelated = show.start_machine('unrelated')
    show.test_picture('player-1')
    show.watch_live(['player-1']).stop()
    record = show.start('record', 'player-*', '--to', show.path('iso'))
    time.sleep(3)
    stop_all([unrelated]) if control else kill(unrelated)
    time.sleep(3)
    record.send_signal(signal.SIGINT)
    code = exit_code(record, 30)
    return code == 0, f'`record` exited with {code}'


main(check, tools=('ffmpeg',))
