#!/usr/bin/python3
"""When: An agent crashes and is restarted while a silent screen stands still for 11 s, with all of its frames saved.
Then: A clip that starts after the still, and a replay across it, lack the saved pictures up to the next keyframe.

Control: the agent is stopped with SIGTERM.

Likely cause: the crashed run has no end. Only `RecordingFolder::note` has learnt to trust the run that continues it.
The barrier does not, so it gives no lead-in across the still, and makes other outputs wait for a keyframe.
"""
import time

from faultlib import Cluster, exit_code, kill, main, need
from medialib import Camera, encoder_command, pictures, recorded, stop

X264 = '-c:v libx264 -preset veryfast -tune zerolatency -threads 1 -b:v 150k -x264-params fps=30:force-cfr=1:scenecut=0'
STILL = r'realtime,select=not(between(n\\,150\\,479)),'  # from 5 to 16 s


def clock(when):
    return time.strftime('%H:%M:%S', time.localtime(when))


def check(control):
    show = Cluster().up()
    record = show.start('record', 'screen', '--to', show.path('iso'))
    time.sleep(4)
    camera = Camera(show, 'screen', start=False)
    camera.start(encoder_command(video=X264, gop=330).replace('realtime,', STILL))
    origin = int(time.time())
    time.sleep(9)
    stop(show.agent) if control else kill(show.agent)
    show.start_agent()
    time.sleep(18)
    camera.stop()
    need(stop(camera.ingest) == 0 and stop(record) == 0, 'a command failed')
    end = ('--end', clock(origin + 25))
    clip = show.start('clip', 'screen', '--start', clock(origin + 19), *end, '--to', show.path('clip'))
    replay = show.start('serve', 'screen', '--start', clock(origin + 4), *end, '--speed', 8)
    codes = exit_code(clip, 15), exit_code(replay, 15)
    owed = {md5 for when, md5 in camera.pictures() if 19.2 < when - origin < 24.8}
    need(len(owed) > 100 and owed <= {md5 for _, md5 in recorded(show.path('iso'), 'screen')}, 'they were not saved')
    cut = len(owed - {md5 for _, md5 in recorded(show.path('clip'), 'screen')})
    played = len(owed - {md5 for _, md5 in pictures(replay.out)})
    return cut + played == 0, f'of {len(owed)} pictures, the clip lacks {cut} and the replay {played}; exits {codes}'


main(check, tools=['ffmpeg'])
