#!/usr/bin/python3
"""A gateway is stopped in mid-show while its recording of two cameras is up to date, and the folder is archived. The
gateway is started again with a new `to` for only one of the cameras. The other's frames since the stop go to no folder
and get no row, and `finish --show` says safe.

Cause: a folder that was whole and has gone is let off, since a second day with fewer cameras looks the same.

--control leaves the folder where it is.
"""
import os
import time

from faultlib import main, need, note, wait_for
from oplib import Show, camera_block, files_of, gap_rows, pictures_in, record_block, reference, stop_all


def check(control):
    show = Show()
    cameras, began = camera_block('wide', 'capture') + camera_block('tight', 'capture'), time.time()
    show.write_show(cameras + record_block(['wide', 'tight'], 'first'))
    show.up(agent=False)
    truck = show.start_gateway()
    time.sleep(3)
    show.start_agent()
    need(wait_for(lambda: files_of(show.path('first'), 'tight'), 30), 'the recording did not begin')
    need(stop_all([truck]) == [0], 'the gateway did not stop')
    time.sleep(10)
    need(stop_all([show.agent]) == [0], 'the agent did not stop')
    need(show.tell('finish', '--timeout', 3)[0] == 1, 'the recording lacks nothing')
    if not control:
        os.rename(show.path('first'), show.path('archived'))
    show.write_show(cameras + record_block(['wide'], 'second'))
    show.start_gateway()
    time.sleep(8)
    code, _ = show.tell('finish', '--timeout', 20, '--show', 'show.toml')
    folders = show.path('first' if control else 'archived'), show.path('second')
    recorded = set(pictures_in(*(path for folder in folders for path in files_of(folder, 'tight'))))
    whole = reference(show, 'tight', round(time.time() - began))
    need(len(whole) > 300, 'too little was saved')
    note(f'rows: {[gap_rows(folder) for folder in folders]}')
    lacked = sum(picture not in recorded for picture in whole)
    return lacked == 0 or code == 1, f'{lacked} of {len(whole)} pictures are in neither folder, and finish gave {code}'


main(check, tools=('ffmpeg',), seconds=150)
