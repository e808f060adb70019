#!/usr/bin/python3
"""When: Records by pattern with a key that does not cover a camera.
Then: The camera is silently left out, and `check` says ready.

`check` does not say "Ready" while a recording of the show file silently leaves out cameras that its pattern names.

The recorder has the pattern "cam-*", and its key covers only cam-1. Control: the cameras are named one by one.

Likely cause, when it was found: ListCameras hides such cameras (src/node/server/control_session.cpp), which is
right, but nobody compares a recording's patterns with the show's cameras: not the recorder, though it has its key's
patterns; nor the planner (planner.cpp `check_camera`); nor status.
"""
import time

from faultlib import main, need, note
from oplib import Show, camera_block, files_of, log_of, pictures_in, record_block


def check(control):
    show = Show(ring_gb=0.3).up(agent=False)
    key = show.run('key', 'issue', 'truck', '--role', 'output', '--cameras', 'cam-1,cam-1.audio')[1].strip()
    show.write_show(
        camera_block('cam-{1..2}', 'stage') + record_block(['cam-1', 'cam-2'] if control else ['cam-*'], 'iso')
    )
    show.start_machine('stage')
    gateway = show.start('gateway', '--name', 'truck', '--key', key)
    show.watch_live(['cam-1', 'cam-2'], seconds=40).stop()
    time.sleep(20)
    code, out = show.tell('check')
    outputs = [line for line in out.splitlines() if line[6:].startswith('outputs')][0]
    counts = [len(pictures_in(*files_of(show.path('iso'), name))) for name in ('cam-1', 'cam-2')]
    need(counts[0] > 0, 'nothing was recorded')
    note(str(log_of(gateway)))
    return (
        counts[1] > 0 or not outputs.startswith('ok'),
        f'pictures recorded: {counts}; check exited with {code}, and says: {outputs}',
    )


main(check, tools=('ffmpeg',))
