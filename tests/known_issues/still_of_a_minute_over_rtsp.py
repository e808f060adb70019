#!/usr/bin/python3
"""When: An RTSP source sends nothing at all, not even reports, through a still of 65 s.
Then: `ingest` calls again, and no output has the pictures up to the next keyframe.

libavformat keeps a session alive only as packets come, so `ingest` gives up when a server would. The control's still
lasts 12 s.
"""
import os
import re
import shlex
import sys
import time

import faultlib
import medialib as m
from faultlib import need

sys.path.append(os.path.join(os.path.dirname(__file__), '../support'))
from rtsp_camera import RtspCamera  # noqa: E402


def check(control):
    show, port, still = faultlib.Cluster().up(), faultlib.free_port(), 12 if control else 65
    camera = RtspCamera([port], 'v=0\nm=video 0 RTP/AVP 96\na=rtpmap:96 H264/90000\n', 'a:b')
    ingest = show.start('ingest', 'door', '--from', f'rtsp://a:b@127.0.0.1:{camera.port}/', '--declared-delay-ms', 50)
    need(faultlib.wait_for(lambda: camera.sessions, 10), 'it never called')
    faultlib.spawn(shlex.split(
        f'{m.FFMPEG} -f lavfi -i testsrc2=s=64x36:r=30:d={still + 5},realtime '
        f'''-vf "select='not(between(n,90,{89 + 30 * still}))'" -fps_mode passthrough -c:v libx264 -tune zerolatency '''
        f'-sc_threshold 0 -g 200 -sdp_file {show.path("sdp")} -f rtp rtp://127.0.0.1:{port}')).wait()
    time.sleep(1)
    m.stop(ingest)
    saved = int(need(re.findall(r'(\d+) of \d+ frames are saved', m.errors(ingest)), 'ingest did not end')[0])
    return saved == 150, f'{saved} of 150 pictures were saved'


faultlib.main(check, tools=('ffmpeg',), namespace=True, seconds=120)
