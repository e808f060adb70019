#!/usr/bin/python3
"""When: Sends sound whose stamps drift, beside a picture.
Then: It goes out as aligned until it is about 140 ms wrong.

An ffmpeg stamps its pictures by the time of day, and its sound by counting samples, from a source that is 0.5% slow.

That sound must not go out as aligned with a capture time that is wrong. The same sound alone is `unsynced`, and is
shown for comparison. Control: the source keeps time.

Likely cause, when it was found: while a muxer holds sound for its pictures, the drift leaves no trace in the stream.
"""
import time

import faultlib
from faultlib import need, note
from medialib import Camera, encoder_command

SPEED = 0.995


def check(control):
    cluster = faultlib.Cluster().up()
    cameras = {'stage': Camera(cluster, 'stage', start=False), 'mic': Camera(cluster, 'mic', start=False)}
    watch = cluster.watch(['stage', 'stage.audio', 'mic.audio'])
    time.sleep(4)
    speed = 1 if control else SPEED
    for name, camera in cameras.items():
        camera.start(
            encoder_command(sound='aac', picture=name == 'stage').replace('arealtime', f'arealtime=speed={speed}')
        )
    time.sleep(45)
    worst = {}
    for name in ('stage.audio', 'mic.audio'):
        frames = need([frame for frame in watch.frames() if frame['camera'] == name], f'{name} was never live')
        first, last = frames[0], frames[-1]
        need(first['run'] == last['run'], 'the run changed')
        passed = (last['seq'] - first['seq']) * 1024 / 48000 / speed
        worst[name] = abs(passed - (last['capture_ns'] - first['capture_ns']) / 1e9) * 1e3
        note(
            f'{name}: live for {passed:.0f} s, and by then {worst[name]:.0f} ms wrong; ingest:'
            f' {cameras[name[:-6]].log().splitlines()[-1][24:]}'
        )
    return (
        worst['stage.audio'] < 8.3,
        f'sound beside a picture went out aligned, {worst["stage.audio"]:.0f} ms from its capture',
    )


faultlib.main(check, tools=('ffmpeg',), namespace=True)
