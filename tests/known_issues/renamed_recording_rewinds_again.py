#!/usr/bin/python3
"""A show's recording has `rewind_s`. It is given another camera, and is then renamed within that time. It goes on in
its folder with no break, but the status says that it has no recorder, the nodes keep old frames for it, and `finish`
says that it has ended and must be run again.

docs/show.md: "A recording that is only renamed goes on in its folder."
Likely cause: ShowHolds::register_hold applies `rewind_s` afresh to the new name, and since 0919934d
Recorder::leave_what_it_has_passed (record.cpp) leaves the added camera's part of that in an ended hold.

--control leaves out `rewind_s`.
"""
import signal
import time

from faultlib import main, need, wait_for
from oplib import Show, camera_block, files_of, record_block, stop_all


def check(control):
    show = Show()
    cameras = camera_block('wide', 'capture') + camera_block('close', 'capture')
    rewind = '' if control else 'rewind_s = 30\n'
    show.write_show(cameras + record_block(['wide'], 'final') + rewind)
    show.up()
    gateway = show.start_gateway()
    need(wait_for(lambda: files_of(show.path('final'), 'wide'), 30), 'the recording did not begin')
    time.sleep(9)
    for name in ('iso', 'renamed'):
        show.write_show(cameras + record_block(['wide', 'close'], 'final', name) + rewind)
        gateway.send_signal(signal.SIGHUP)
        time.sleep(10)
    need(stop_all([show.agent]) == [0], 'the agent did not stop')
    code, _ = show.tell('finish', '--timeout', 12, '--show', 'show.toml')
    return code == 0, f'finish gave {code}'


main(check, tools=('ffmpeg',), seconds=150)
