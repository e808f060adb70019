#!/usr/bin/python3
"""Sound with no picture is recorded under its own name. The status says that no agent sends it, since only
NAME.audio exists.

--control records NAME.audio.
"""
import subprocess
import time

from faultlib import FFMPEG, main, need, spawn, wait_for
from oplib import Show, files_of

TONE = ('-f lavfi -i sine=r=48000,arealtime,asettb=AVTB,asetpts=PTS-STARTPTS+RTCSTART -c:a aac '
        '-copyts -f mpegts -mpegts_copyts 1 -muxdelay 0 -flush_packets 1 -')


def check(control):
    show = Show().up()
    encoder = spawn([*FFMPEG, *TONE.split()], stdout=subprocess.PIPE)
    show.start('ingest', 'commentary', '--free-running', stdin=encoder.stdout)
    show.start('record', 'commentary.audio' if control else 'commentary', '--to', 'take')
    need(wait_for(lambda: files_of(show.path('take'), 'commentary.*'), 50), 'nothing was recorded')
    time.sleep(20)
    problems = [problem for problem in show.problems() if 'commentary' in problem]
    return not problems, f'while its file grows, the status says {problems}'


main(check, tools=('ffmpeg',))
