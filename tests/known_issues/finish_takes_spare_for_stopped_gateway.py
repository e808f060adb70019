#!/usr/bin/python3
"""When: The recording machine is shut down in mid-show, and 10 s later a spare runs the same show file under its name,
with its own disk.
Then: `finish` says safe and lists no gap, though neither recording has the pictures in between.

Control: the spare has the first machine's folder.

Likely cause: a stopping gateway reports every task as retired, and `miss_recordings_of` passes over those.
"""
import os
import time

from faultlib import Network, main, need
from oplib import Show, camera_block, files_of, pictures_in, record_block, reference, stop_all


def check(control):
    network = Network('truck')
    network.address.update(dict.fromkeys('abc', network.address['here']))
    show = Show(network=network).up(agent=False)
    show.write_show(camera_block('cam', 'stage') + record_block(['cam'], 'iso'))
    gateway = show.start('gateway', '--name', 'truck', on='truck')
    time.sleep(2)
    stage = show.start_machine('stage')
    show.watch_live(['cam'], seconds=40).stop()
    time.sleep(3)
    need(stop_all([gateway]) == [0], 'the gateway did not stop')
    time.sleep(10)
    if not control:
        os.rename(show.path('iso'), show.path('first'))  # the spare cannot see that disk
    show.start_gateway()
    time.sleep(8)
    need(stop_all([stage]) == [0], 'the agent did not save all')
    code, _ = show.tell('finish', '--timeout', 15, seconds=50)
    recorded = set(pictures_in(*files_of(show.path('iso'), 'cam'), *files_of(show.path('first'), 'cam')))
    saved = set(reference(show, 'cam', 120))
    need(recorded and saved, 'nothing was recorded')
    lacking = len(saved - recorded)
    return code != 0 or not lacking, f'`finish` exited with {code}; the files lack {lacking} of {len(saved)} pictures'


main(check, tools=('ffmpeg',), namespace=True, seconds=150)
