#!/usr/bin/python3
"""When: Records across midnight, or a change of summer time.
Then: Files begun before and after give one exposure different timecodes.

A 59.94 fps camera is recorded across local midnight, and a clip of it is cut just after. (Only TZ is set.)

One picture should have one timecode in both files. A second recording and clip do the same across the end of summer
time, after which a clip is also asked for by a time of day from just before the change. The control puts both
changes 3 hours off.

Likely cause, when it was found: a file has only its first timecode (src/media/out/movie.cpp), but timecode.cpp
counts afresh from each local midnight, and a drop-frame day is 5.2 frames short of a true one.
camera_file_writer.cpp looks for steps in UTC only. timecode.cpp takes the later of two equal local times, even if it
is in the future.
"""
import time

import faultlib
from faultlib import need
from medialib import Camera, clock, files_of, labels, stop, wait_aligned


def hms(seconds):
    return f'{seconds // 3600}:{seconds // 60 % 60:02}:{seconds % 60:02}'


def check(control):
    cluster = faultlib.Cluster().up()
    camera = Camera(cluster, 'stage', rate='60000/1001')
    wait_aligned(cluster, 'stage')
    moment = int(time.time()) + 8
    change = moment + (3 * 3600 if control else 0)
    day = time.gmtime(change).tm_yday - 1
    zones = {'midnight': f'ZZZ{hms(change % 86400)}', 'autumn': f'WIN0SUM,0/-48,{day}/{hms(change % 86400 + 3600)}'}
    recorders = []
    for name, cluster._env['TZ'] in zones.items():
        recorders.append(cluster.start('record', 'stage', '--to', cluster.path(name), '--name', name))
    time.sleep(moment + 7 - time.time())
    for name, cluster._env['TZ'] in zones.items():
        need(cluster.run('clip', 'stage', '--last-s', 4, '--to', cluster.path(name + '-clip'))[0] == 0, 'clip failed')
    by_time, _ = cluster.run(
        'clip',
        'stage',
        '--start',
        clock(moment - 6, 3600),
        '--end',
        clock(moment - 2, 3600),
        '--to',
        cluster.path('earlier'),
        seconds=10,
    )
    need(all(stop(recorder) == 0 for recorder in recorders), 'record failed')
    camera.stop()
    apart = {}
    for name in zones:
        whole = {md5: label for path in files_of(cluster.path(name), 'stage') for md5, label in labels(path).items()}
        clip = labels(files_of(cluster.path(name + '-clip'), 'stage')[0])
        apart[name] = max(need([abs(whole[md5] - clip[md5]) for md5 in clip if md5 in whole], 'no picture is in both'))
    return (
        not any(apart.values()) and by_time is not None,
        (
            f'one picture has timecodes this many frames apart: {apart}; the clip from before the change'
            f' {"was still waiting after 10 s" if by_time is None else f"ended with {by_time}"}'
        ),
    )


faultlib.main(check, tools=('ffmpeg',), namespace=True)
