#!/usr/bin/python3
"""`finish` says that it is safe to pull the power, and the operator does. The recording's disk is taken away. The next
day's file records one camera fewer to a new `to`, and the gateway starts before any camera. The old recording lacks
nothing. But its gateway tries for ever to make its folder, the nodes keep the new day for it, and `finish` fails.

docs/show.md: "A recording that is replaced or removed is finished up to that moment".
Likely cause: a gateway lets off only a recorder that has ended well (Supervisor's is_whole), which none does when the
power is pulled. ShowHolds::last_run_of then says owes_more, and `record` fails at its folder before it ends its hold.

--control keeps both cameras in the second day's recording.
"""
import os
import signal
import time

from faultlib import kill, main, need, note, wait_for
from oplib import Show, camera_block, files_of, log_of, record_block

OVER = '[[camera]]\nname = "*"\noff = true\n'


def check(control):
    show = Show()
    wide, side = camera_block('wide', 'capture'), camera_block('side', 'capture')

    def day(text, folder):
        show.write_show(text)
        show.up(agent=False)
        gateway = show.start_gateway()
        time.sleep(5)
        show.start_agent()
        need(wait_for(lambda: files_of(show.path(folder), 'wide'), 40), 'the recording did not begin')
        time.sleep(15)
        note(f"{show.status()['holds']}, {show.problems()}")
        show.write_show(text + OVER)
        for runner in (show.agent, gateway):
            runner.send_signal(signal.SIGHUP)
        code, _ = show.tell('finish', '--timeout', 15, seconds=40)
        kill(show.agent, gateway, *show.nodes.values())
        time.sleep(3)
        note(log_of(gateway)[-2:])
        return code

    os.makedirs(show.path('media', 'usb'))
    os.symlink(show.path('media', 'usb'), show.path('disk'))
    need(day(wide + side + record_block(['wide', 'side'], 'disk/day-1'), 'disk/day-1') == 0, 'the first day failed')
    os.rename(show.path('media'), show.path('post-house'))
    code = day(wide + side + record_block(['wide', 'side'] if control else ['wide'], 'day-2'), 'day-2')
    return code == 0, f'on the second day finish gave {code}'


main(check, tools=('ffmpeg',), seconds=200)
