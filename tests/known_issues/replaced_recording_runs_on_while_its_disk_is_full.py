#!/usr/bin/python3
"""A show's recording fills its disk, so the operator gives it a new `to` and reloads. The old recording is not ended at
that moment. Its hold stays open, so the nodes keep all of the later show for it, and `finish` says that it lacks all of
that. Once there is room, the old folder gets a second copy of the show up to then, which would fill a real disk again.

docs/show.md: "A recording that is replaced or removed is finished up to that moment".
Likely cause: only Recorder::follow_orders (media/out/record.cpp) notes the end, in the folder, and it takes the present
for it. The gateway keeps no time of the reload. ca9cdac7 mended this for an unmounted disk alone.

--control does not fill the disk.
"""
import os
import signal
import subprocess
import time

from faultlib import cleanups, main, need, wait_for
from oplib import Show, camera_block, files_of, pictures_in, record_block, stop_all


def check(control):
    show = Show()
    disk = show.path('disk')
    os.mkdir(disk)
    cleanups.append(lambda: subprocess.run(['umount', '-l', disk], capture_output=True))
    need(subprocess.run(['mount', '-t', 'tmpfs', '-o', 'size=16m', 'disk', disk]).returncode == 0, 'mount failed')
    camera = camera_block('wide', 'capture')
    show.write_show(camera + record_block(['wide'], 'disk/first'))
    show.up()
    truck = show.start_gateway()
    need(wait_for(lambda: files_of(show.path('disk/first'), 'wide'), 30), 'the recording did not begin')
    filler = ['dd', 'if=/dev/zero', f'of={disk}/other', 'bs=4k', *(['count=1'] if control else [])]
    subprocess.run(filler, capture_output=True)
    time.sleep(4)
    show.write_show(camera + record_block(['wide'], 'second'))
    truck.send_signal(signal.SIGHUP)
    time.sleep(25)
    need(stop_all([show.agent]) == [0], 'the agent did not stop')
    show.tell('finish', '--timeout', 3)
    os.remove(show.path('disk', 'other'))
    need(show.tell('finish', '--timeout', 20)[0] == 0, 'the recordings were not finished')
    old, new = (pictures_in(*files_of(show.path(folder), 'wide')) for folder in ('disk/first', 'second'))
    need(len(new) > 600, 'too little was recorded')
    both = len(set(old) & set(new))
    return both < 200, f'the old folder has {both} of the {len(new)} pictures that follow its replacement'


main(check, tools=('ffmpeg',), namespace=True, seconds=150)
