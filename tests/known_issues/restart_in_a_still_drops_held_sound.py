#!/usr/bin/python3
"""When: ffmpeg sends a screen with B-frames and sound, and the agent is restarted properly during a still of 9 s.
Then: All the sound that the muxer held is dropped, though it comes when the agent is back. No gap names it.

Control: the agent is not restarted.

Likely cause: the pictures cannot go on in their GOP, so `PictureTrack::add_frame` ends the timeline. `may_go_on` is
then false, and `Ingest::add_sound` drops sound until the next keyframe.
"""
import signal
import time

from faultlib import Cluster, exit_code, main, need
from medialib import Camera, _md5s, encoder_command, gaps, recorded, spans, stop

X264 = '-c:v libx264 -preset veryfast -threads 1 -rc-lookahead 0 -b:v 150k -x264-params fps=30:force-cfr=1:scenecut=0'


def sounds(path):
    return _md5s(path, '-map 0:a:0 -c copy' + ' -bsf:a aac_adtstoasc' * path.endswith('.ts'))


def check(control):
    show = Cluster().up()
    record = show.start('record', 'screen', '--to', show.path('iso'))
    time.sleep(4)
    camera = Camera(show, 'screen', start=False)
    camera.start(encoder_command(video=X264 + r' -vf select=not(between(n\\,165\\,434))', sound='aac', gop=60))
    time.sleep(8)
    if not control:
        need(stop(show.agent) == 0, 'the agent did not stop properly')
        show.start_agent()
    time.sleep(14)
    camera.encoder.send_signal(signal.SIGINT)
    exit_code(camera.encoder, 5)
    camera.stop()
    time.sleep(1)
    code = stop(camera.ingest)
    need(stop(record) == 0, '`record` failed')
    sent = sounds(camera.sent[0])[50:-50]
    need(len(sent) > 700, 'the encoder sent too little')
    got = {md5 for _, md5 in recorded(show.path('iso'), 'screen', sounds)}
    missing = [when for when, md5 in sent if md5 not in got]
    named = sum(row['camera'] == 'screen.audio' and row['in_file'] == 'no' for row in gaps(show.path('iso')))
    where = spans(missing, sent[0][0] - 1)
    return len(missing) < 100, f'{len(missing)} frames are in no file {where}; {named} rows say so; exit {code}'


main(check, tools=['ffmpeg'])
