#!/usr/bin/python3
"""When: Records a fractional rate other than 29.97 or 59.94.
Then: The timecode is not the time of day: up to 86 s out at 23.976 fps.

Records a 23.976 fps camera, a 12.5 fps one and a 25 fps one at 20:00 local time, and reads their timecodes.

Each picture's timecode should be its local time of day. The control uses 24, 12 and 25 fps.

Likely cause, when it was found: src/media/out/timecode.cpp counts true frames since midnight, and labels them at the
whole rate. Only 29.97 and 59.94 drop numbers to make up for it.
"""
import os
import time

import faultlib
from faultlib import need, note
from medialib import Camera, files_of, offsets, stop, timecode, wait_aligned


def check(control):
    zone = 20 * 3600 - int(time.time()) % 86400
    os.environ['TZ'] = 'ZZZ{}{}:{:02}:{:02}'.format(
        '-' if zone > 0 else '+', abs(zone) // 3600, abs(zone) // 60 % 60, abs(zone) % 60
    )
    cluster = faultlib.Cluster().up()
    rates = ('24', '12', '25') if control else ('24000/1001', '25/2', '25')
    cameras = [Camera(cluster, f'cam{index}', rate=rate) for index, rate in enumerate(rates)]
    wait_aligned(cluster, *(camera.name for camera in cameras))
    take = cluster.path('take')
    recorder = cluster.start('record', *(camera.name for camera in cameras), '--to', take)
    time.sleep(5)
    need(stop(recorder) == 0, 'record failed')
    errors_s = {}
    for rate, camera in zip(rates, cameras):
        camera.stop()
        runs = need([run for runs in offsets(camera, take, zone).values() for run in runs], 'nothing was recorded')
        errors_s[rate] = round(max(runs, key=lambda run: run[1])[2], 2)
        note(f'{rate} fps starts at {timecode(files_of(take, camera.name)[0])[0]}')
    return (
        all(abs(error) < 0.3 for error in errors_s.values()),
        f'timecode minus time of day, in s, by rate: {errors_s}',
    )


faultlib.main(check, tools=('ffmpeg',), namespace=True)
