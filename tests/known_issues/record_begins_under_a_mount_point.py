#!/usr/bin/python3
"""`record` is started, and its disk is then mounted by hand. The files so far are hidden under the mount point, and
repeating the command does not get their frames again.

Cause: a mount point that /etc/fstab does not list looks like any other empty folder.

--control mounts the disk first.
"""
import os
import subprocess
import time

import faultlib
from faultlib import exit_code, main, need, wait_for
from oplib import Show, camera_block, files_of, pictures_in, stop_all


def check(control):
    show = Show()
    disk, take = show.path('disk'), show.path('disk', 'take')
    os.mkdir(disk)

    def mount():
        need(subprocess.run(['mount', '-t', 'tmpfs', 'disk', disk]).returncode == 0, 'cannot mount')
        faultlib.cleanups.append(lambda: subprocess.run(['umount', disk]))

    show.write_show(camera_block('wide', 'capture'))
    show.up()
    if control:
        mount()
    recorder = show.start('record', 'wide', '--to', take)
    need(wait_for(lambda: len(pictures_in(*files_of(take, 'wide'))) > 120, 40, 1), 'the recording did not begin')
    first = set(pictures_in(*files_of(take, 'wide')))
    if not control:
        mount()
        exit_code(recorder, 5)
    stop_all([recorder])
    recorder = show.start('record', 'wide', '--to', take)
    time.sleep(6)
    need(stop_all([recorder]) == [0], 'the second run failed')
    hidden = first - set(pictures_in(*files_of(take, 'wide')))
    return not hidden, f'{len(hidden)} of its first {len(first)} pictures are hidden'


main(check, tools=('ffmpeg', 'mount'), namespace=True)
