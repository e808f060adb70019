#!/usr/bin/python3
"""A gateway's first show file has a mistake, so it records nothing. The metric behind the alert NotRunning leaves out
a bad show file, so no alert fires.

--control does not start the gateway at all.
"""
import time

from faultlib import main, read
from oplib import Show, camera_block, record_block


def check(control):
    show = Show()
    show.write_show(camera_block('wide', 'capture') + record_block(['wide'], 'final'))
    with open(show.path('cut-short.toml'), 'wb') as file:
        file.write(read(show.path('show.toml'))[:-5])
    show.up()
    if not control:
        show.start('gateway', '--name', 'truck', '--show', 'cut-short.toml')
    time.sleep(60)
    count = show.metric('framealign_not_running')
    return count > 0, f'framealign_not_running is {count}'


main(check, tools=('ffmpeg',), seconds=120)
