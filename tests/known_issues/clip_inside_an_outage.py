#!/usr/bin/python3
"""When: Cuts a clip by the time of day from an outage of all nodes, in which the camera's agent restarted.
Then: The clip lacks those pictures, or has earlier ones.

A live output runs. The nodes are down for 18 s, and the agent restarts 2 s into that. Control: it does not restart.

Cause: that agent times its frames by the next era, extended backwards, but cluster_time_of() looks for the outage on
the old era's line, where a machine that coasted has its frames. Nothing in the view says which of the two a camera did.
"""
import time

from faultlib import NODES, main, need, note
from medialib import timecode
from oplib import Show, files_of, pictures_in


def check(control):
    show = Show().up()
    show.test_picture('cam')
    show.watch_live(['cam'])
    time.sleep(5)
    show.kill(*NODES)
    start = int(time.time()) + 15
    time.sleep(2)
    if not control:
        show.agent.kill()
        show.agent.wait()
        show.start_agent()
    time.sleep(16)
    show.up(agent=False)
    time.sleep(10)
    asked, end = (time.strftime('%H:%M:%S', time.localtime(start + seconds)) for seconds in (0, 2))
    code = show.tell('clip', 'cam', '--start', asked, '--end', end, '--to', 'clip')[0]
    need(code is not None, 'clip did not end')
    files = files_of(show.path('clip'), 'cam')
    if not files:
        return False, f'clip exits with {code}, and has no pictures'
    first, count = timecode(files[0])[0], len(pictures_in(*files))
    note(f'asked for {asked}')
    return first.startswith(asked) and count >= 110, f'clip exits with {code}: {count} pictures from {first}'


main(check, tools=('ffmpeg', 'ffprobe'), namespace=True)
