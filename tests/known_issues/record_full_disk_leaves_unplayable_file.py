#!/usr/bin/python3
"""When: A recording's disk fills.
Then: The MP4 may not open until `record` is run again.

`record` writes to a small disk that fills up. After it has stopped, its file should still open and play.

Whether it does depends on where the last write was cut, so 24 recorders each fill a disk of their own. The control's
disks have room.

Likely cause, when it was found: src/media/out/record.cpp (`write_at`) returns after a short write without cutting
the file back to `length`. If the cut falls inside the fragment's `moof`, libavformat refuses the whole file. Nor
does a repeat cut every file back to its checkpoint as it starts.
"""
import ctypes
import os
import signal
import subprocess
import time

import faultlib
from faultlib import exit_code, kill, need, note
from medialib import Camera, pictures, wait_aligned

RECORDERS = 24


def check(control):
    need(ctypes.CDLL(None).unshare(0x20000) == 0, 'no mount namespace')
    subprocess.run(['mount', '--make-rprivate', '/'], check=True)
    cluster = faultlib.Cluster().up()
    Camera(cluster, 'stage', rate='120', size='64x36', sound='aac')
    wait_aligned(cluster, 'stage')
    disks, recorders = [cluster.path(f'disk-{index}') for index in range(RECORDERS)], []
    try:
        for disk in disks:
            os.mkdir(disk)
            subprocess.run(['mount', '-t', 'tmpfs', '-o', 'size=4m', 'disk', disk], check=True)
            recorders.append(cluster.start('record', 'stage', '--to', disk + '/take', '--name', os.path.basename(disk)))
            time.sleep(0.13)
        time.sleep(12)
        whole = [len(pictures(disk + '/take/stage.mp4')) for disk in disks]
        for disk in [] if control else disks:  # another program takes the rest of the disk
            subprocess.run(['dd', 'if=/dev/zero', f'of={disk}/other', 'bs=4k'], capture_output=True)
        for recorder in recorders if control else []:
            recorder.send_signal(signal.SIGINT)
        codes = [exit_code(recorder, 10) for recorder in recorders]
        after = [len(pictures(disk + '/take/stage.mp4')) for disk in disks]
        note(f'exit codes {set(codes)}; pictures that ffmpeg decodes before {whole} and after {after}')
        for disk in [disk for disk, count in zip(disks, after) if count == 0][:1]:
            note(
                subprocess.run(
                    ['ffprobe', '-v', 'error', disk + '/take/stage.mp4'], capture_output=True, text=True
                ).stderr.strip()
            )
    finally:
        kill(*recorders)
        for disk in disks:
            subprocess.run(['umount', disk], capture_output=True)
    need(min(whole) > 100, 'too little was recorded')
    ruined = sum(now < before for before, now in zip(whole, after))
    return (
        ruined == 0,
        f'{ruined} of {RECORDERS} files played before the disk filled, and give ffmpeg no picture after it',
    )


faultlib.main(check, tools=('ffmpeg', 'mount'), namespace=True)
