#!/usr/bin/python3
"""When: Runs `finish` after a rolling restart, or 10 minutes after a take.
Then: It reports no gap, though the take has some.

`finish` lists what a recording lacks, though that recording was stopped and the nodes were restarted in turn.

A camera is away for 6 s of take 1, and a reload then starts take 2. Control: the nodes are not restarted. With
WAIT=1, 10 minutes pass in place of the restarts.

Likely cause, when it was found: gaps come only from outputs' own reports. The logbook that restarted nodes learn
from keeps an outline with no gaps or holes (src/apps/status/logbook.cpp).
"""
import os
import signal
import time

from faultlib import kill, main, need, wait_for
from oplib import Show, camera_block, files_of, gap_rows, limit, record_block, stop_all

WAIT = os.environ.get('WAIT')


def check(control):
    show = Show().up(agent=False)
    show.write_show(camera_block('crane', 'stage') + record_block(['crane'], 'take-1'))
    agent, gateway = show.start_machine('stage'), show.start_gateway()
    need(wait_for(lambda: files_of(show.path('take-1'), 'crane'), 40), 'nothing was recorded')
    kill(agent)
    time.sleep(6)
    agent = show.start_machine('stage')
    need(wait_for(lambda: any(',hole,' in row for row in gap_rows(show.path('take-1'))), 30), 'take 1 has no hole')
    show.write_show(camera_block('crane', 'stage') + record_block(['crane'], 'take-2'))
    gateway.send_signal(signal.SIGHUP)
    time.sleep(12)
    time.sleep(605 if WAIT and not control else 0)
    for name in '' if control or WAIT else 'abc':
        show.restart(name)
        show.wait_ready(name)
    stop_all([agent])
    code, out = show.tell('finish', '--timeout', 30, seconds=45)
    lacks = sum(int(row.split(',')[2]) for row in gap_rows(show.path('take-1')) if ',hole,' in row)
    return (
        str(lacks) in out,
        f'take 1 lacks {lacks} pictures; `finish` exited with {code}, and began: {out.splitlines()[0]}',
    )


limit(800 if WAIT else 180)
main(check, tools=('ffmpeg',))
