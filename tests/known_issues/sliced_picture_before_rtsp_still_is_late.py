#!/usr/bin/python3
"""When: An RTSP camera's pictures have several slices, as x264's zerolatency gives with threads, and stand still 3 s.
Then: The last is held until the still ends. Live outputs get it as `late`, and nothing more up to the next keyframe.

A picture's end is guessed from its packets' sizes, which slices make uneven. In the control it has one thread.
"""
import os
import shlex
import sys

sys.path.append(os.path.join(os.path.dirname(__file__), '../support'))
import faultlib  # noqa: E402
import medialib as m  # noqa: E402
from faultlib import need, wait_for  # noqa: E402
from rtsp_camera import RtspCamera  # noqa: E402

LAST = 249  # picture before the still


def check(control):
    show, port = faultlib.Cluster().up(), faultlib.free_port()
    camera = RtspCamera([port], 'v=0\nm=video 0 RTP/AVP 96\na=rtpmap:96 H264/90000\n', 'a:b')
    show.start('ingest', 'door', '--from', f'rtsp://a:b@127.0.0.1:{camera.port}/', '--declared-delay-ms', 50)
    watch = show.watch(['door'])
    need(wait_for(lambda: camera.sessions, 10), 'it did not call')
    faultlib.spawn(shlex.split(
        f'''{m.FFMPEG} -f lavfi -i testsrc2=s=320x180:r=30,realtime -vf "select='not(between(n,{LAST + 1},339))'" '''
        f'-fps_mode passthrough -c:v libx264 -preset ultrafast -tune zerolatency -threads {1 if control else 2} -g 60 '
        f'-f rtp rtp://127.0.0.1:{port}'))
    need(wait_for(lambda: any(frame['seq'] > LAST + 60 for frame in watch.frames()), 40), 'no pictures came')
    got = {frame['seq'] for frame in watch.frames()}
    need(got >= set(range(LAST - 5, LAST)), 'it was not live before the still')
    lacking = set(range(LAST, LAST + 60)) - got
    return not lacking, f'the last picture came: {LAST in got}; {len(lacking)} pictures are lacking'


faultlib.main(check, tools=('ffmpeg',), namespace=True)
