#!/usr/bin/python3
"""A recording's machine dies, and the recording is moved to a spare under the same name. Then the spare's gateway is
stopped for a while. `finish --without iso`, which is the only way to give up the dead one, closes the hold of the
spare's too. It says safe, though the show file's own recording lacks frames that the nodes have.

docs/running.md: `--without` is for a recorder that "will not come back", and `--show` insists on the file's recordings.
Likely cause: Judge::judge (finish.cpp) matches holds by name alone, and every hold of a show's recording has its name.
`finish` does print a line for each of the two, but only once both are closed.

--control gives the recording another name on the spare.
"""
import time

from faultlib import main, need, wait_for
from oplib import Show, camera_block, files_of, record_block, stop_all


def check(control):
    show = Show()
    camera = camera_block('wide', 'capture')
    show.write_show(camera + record_block(['wide'], 'first'))
    show.up()
    truck = show.start_gateway()
    need(wait_for(lambda: files_of(show.path('first'), 'wide'), 30), 'the recording did not begin')
    stop_all([truck])
    show.write_show(camera + record_block(['wide'], 'second', name='spare' if control else 'iso', machine='van'))
    van = show.start_gateway('van')
    need(wait_for(lambda: files_of(show.path('second'), 'wide'), 30), 'its successor did not begin')
    stop_all([van])
    time.sleep(3)
    need(stop_all([show.agent]) == [0], 'the agent did not stop')
    code, _ = show.tell('finish', '--timeout', 12, '--show', 'show.toml', '--without', 'iso')
    return code == 1, f"the spare's recording lacks the end of the show, and finish gave {code}"


main(check, tools=('ffmpeg',), seconds=150)
