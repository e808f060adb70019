#!/usr/bin/python3
"""When: Records sound that turns `unsynced`.
Then: The last aligned frame is silently left out.

Four encoders of sound alone run 2% slow, so after some seconds their frames turn from aligned to `unsynced`.

`record` should have every frame all the same. The control's encoders keep time.

Likely cause, when it was found: a group can hold a track's aligned frame N and its unaligned frame N+1.
src/media/out/recording_folder.cpp adds `unaligned` before `frames`, so N+1 is written first, and decode_order.cpp
then discards N as a repeat, with no row.
"""
import time

import faultlib
from faultlib import need, note
from medialib import Camera, absolute, encoder_command, files_of, gaps, listed_missing, sounds, stop


def check(control):
    cluster = faultlib.Cluster().up()
    cameras = [Camera(cluster, f'mic-{index}', start=False) for index in range(4)]
    take = cluster.path('take')
    recorder = cluster.start('record', *(camera.name for camera in cameras), '--to', take)
    watch = cluster.watch([camera.name + '.audio' for camera in cameras], '--complete')
    time.sleep(5)
    for camera in cameras:
        command = encoder_command(sound='aac', picture=False).replace(
            '-c:a aac', '-map 0:a -map 0:a -c:a:0 aac -c:a:1 libopus'
        )
        camera.start(command.replace('arealtime', 'arealtime' if control else 'arealtime=speed=0.98'))
    time.sleep(10)
    ended = time.time()
    need(stop(recorder) == 0, 'record failed')
    unlisted = 0
    for camera in cameras:
        camera.stop()
        for track, name in enumerate((camera.name + '.audio', camera.name + '.audio2')):
            sent = [(absolute(when), md5) for when, md5 in sounds(camera.sent[0], f'0:a:{track}')]
            got = {md5 for path in files_of(take, camera.name) for _, md5 in sounds(path, f'0:a:{track}')}
            lost = [seq for seq, (when, md5) in enumerate(sent) if md5 not in got and when < ended - 1]
            guessed = [
                int(row['first_seq']) for row in gaps(take) if row['camera'] == name and row['reason'] == 'unsynced'
            ]
            released = {frame['seq'] for frame in watch.frames() if frame['camera'] == name}
            need(len(sent) > 300 and (control or guessed), 'the sound did not come, or stayed aligned')
            note(
                f'{name}: missing {lost}; unsynced from {guessed[:1]}; listed as missing {listed_missing(take, name)}'
                + (f'; `watch` got them: {released >= set(lost)}' if released and lost else '')
            )
            unlisted += max(len(lost) - listed_missing(take, name), 0)
    return unlisted == 0, f'{unlisted} frames of sound, of 8 tracks, are not in the file and not listed as missing'


faultlib.main(check, tools=('ffmpeg',), namespace=True)
