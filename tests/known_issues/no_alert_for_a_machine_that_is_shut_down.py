#!/usr/bin/python3
"""A capture machine of the show file is shut down in mid-show. The metric behind the alert NotRunning leaves out
what was stopped, so no alert fires.

--control never starts that machine.
"""
from faultlib import main, need, wait_for
from oplib import Show, camera_block, stop_all


def check(control):
    show = Show()
    show.write_show(camera_block('wide', 'stage') + camera_block('caster', 'booth'))
    show.up(agent=False)
    show.start_machine('stage')
    if not control:
        booth = show.start_machine('booth')
        show.watch_live(['wide', 'caster']).stop()
        need(stop_all([booth]) == [0], 'the agent did not stop')
    wait_for(lambda: show.metric('framealign_not_running'), 45, 1)
    count = show.metric('framealign_not_running')
    return count > 0, f'framealign_not_running is {count}'


main(check, tools=('ffmpeg',), seconds=120)
