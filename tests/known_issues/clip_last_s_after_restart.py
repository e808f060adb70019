#!/usr/bin/python3
"""When: Runs `clip --last-s 30` soon after all nodes restarted.
Then: The clip holds only 20 s.

`clip --last-s 30` reaches 30 s back, though every node was restarted in that time.

Control: no restart.

Likely cause, when it was found: the start is now minus the seconds, in cluster time, which jumped by 10 s
(src/media/out/past_span.cpp). A rewind leaves skips out, and this does not.
"""
import os
import signal
import time

from faultlib import main, note
from oplib import Show, camera_block, files_of, gap_rows, limit, pictures_in, reference


def check(control):
    show = Show().up()
    show.write_show(camera_block('stage', 'capture'))
    show.agent.send_signal(signal.SIGHUP)
    show.watch_live(['stage'], seconds=40).stop()
    time.sleep(32)
    if not control:
        show.kill(*'abc')
        show.up(agent=False)
    time.sleep(14)
    code, _ = show.tell('clip', 'stage', '--last-s', 30, '--to', 'clip', seconds=40)
    got = len(pictures_in(*files_of(show.path('clip'), 'stage')))
    note(f"{os.listdir(show.path('clip'))} {gap_rows(show.path('clip'))[:5]}")
    whole = reference(show, 'stage', 100)
    mine = pictures_in(*files_of(show.path('clip'), 'stage'))
    note(
        f'the history has {len(whole)} pictures; the clip holds numbers {whole.index(mine[0])} to'
        f' {whole.index(mine[-1])}'
    )
    named = sum(int(row.split(',')[2] or 0) for row in gap_rows(show.path('clip')) if row.split(',')[3] == 'no')
    return (
        got >= 870,
        f'`clip --last-s 30` exited with {code}, with {got} of 900 pictures; gaps.csv names a hole of {named}',
    )


limit(160)
main(check, tools=('ffmpeg',))
