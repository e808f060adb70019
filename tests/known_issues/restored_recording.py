#!/usr/bin/python3
"""When: Copies a running recording, and later continues the copy.
Then: `record` cuts the files back to the older `record.state`, and destroys pictures.

Continuing a recording that was copied while it ran does not destroy pictures that the copy holds.

`cp` and `rsync` take record.state before stage.mp4, and large files take time: here the state is 8 s older. The copy
is continued once the history no longer has those seconds. Control: both files are copied after `record` has stopped.

Likely cause, when it was found: anything past the checkpoint's length is taken for an unfinished write that will be
made again (src/media/out/record.cpp, `cut_to`), however long it is, and whether or not the history still has it.
"""
import os
import shutil
import time

from faultlib import main, need, wait_for
from oplib import Show, files_of, limit, pictures_in, stop_all


def check(control):
    show = Show().up()
    show.test_picture('stage')
    show.watch_live(['stage']).stop()
    record = show.start('record', 'stage', '--to', 'iso')
    need(wait_for(lambda: files_of(show.path('iso'), 'stage'), 20), 'no file')
    time.sleep(2)
    os.mkdir(show.path('copy'))
    if not control:
        shutil.copy(show.path('iso', 'record.state'), show.path('copy'))
    time.sleep(8)
    need(stop_all([record]) == [0], 'record failed')
    for name in os.listdir(show.path('iso')):
        if not os.path.exists(show.path('copy', name)):
            shutil.copy(show.path('iso', name), show.path('copy'))
    before = pictures_in(*files_of(show.path('copy'), 'stage'))
    for name in 'abc':
        show.lose_disk(name)
    show.up(agent=False)
    time.sleep(5)
    record = show.start('record', 'stage', '--to', 'copy')
    time.sleep(25)
    code = stop_all([record])
    after = pictures_in(*files_of(show.path('copy'), 'stage'))
    lost = set(before) - set(after)
    return (
        not lost,
        f'{len(lost)} of the {len(before)} pictures in the copy are gone; now {len(after)}; record exited with {code}',
    )


limit(150)
main(check, tools=('ffmpeg',))
