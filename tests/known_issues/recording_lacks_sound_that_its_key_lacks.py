#!/usr/bin/python3
"""A recorder's key covers a camera, but not its sound. The file has no sound, and yet `record` exits with 0.

--control covers the sound too.
"""
import subprocess
import time

from faultlib import main, need, wait_for
from oplib import Show, files_of, stop_all


def check(control):
    show = Show().up()
    show.test_picture('cam', audio=True)
    need(show.run('key', 'issue', 'desk', '--role', 'output', '--cameras', 'cam*' if control else 'cam',
                  '--output', 'desk.key')[0] == 0, 'no key was issued')
    recorder = show.start('record', 'cam', '--to', 'take', '--key', 'desk.key')
    files = wait_for(lambda: files_of(show.path('take'), 'cam'), 50)
    need(files, 'nothing was recorded')
    time.sleep(8)
    code, = stop_all([recorder])
    has_sound = bool(subprocess.check_output(['ffprobe', '-v', 'error', '-select_streams', 'a', '-show_streams',
                                              files[0]]))
    return has_sound or code != 0, f"record exited with {code}, and its file has {'' if has_sound else 'no '}sound"


main(check, tools=('ffmpeg', 'ffprobe'))
