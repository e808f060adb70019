#!/usr/bin/python3
"""When: Gives the address from `srt-url` to GStreamer or srt-live-transmit.
Then: Pictures come 40 s late.

ffmpeg, GStreamer and srt-live-transmit read one camera from a router, at the address that `srt-url` prints.

Each should have pictures within 6 s. The control gives the last two the latency that `--fields` prints, in their
unit. With WATCH_S=70 and MBPS=8 in the environment, it also shows how much of a real stream they get in the end.

Likely cause, when it was found: src/apps/media_cli/srt_url_command.cpp prints `latency / 1us` in the one address for
all programs. SRT takes the larger of the two sides' latencies. router.md says that it "was tried with ffmpeg,
GStreamer and srt-live-transmit"; tests/media/test_router.py reads with ffmpeg only.
"""
import os
import re
import time

import faultlib
from faultlib import need, note, spawn
from medialib import Camera, errors, wait_aligned

WATCH_S, MBPS = int(os.environ.get('WATCH_S', 6)), float(os.environ.get('MBPS', 0.3))


def check(control):
    cluster = faultlib.Cluster().up()
    Camera(
        cluster,
        'stage',
        video=(
            f'-c:v libx264 -preset veryfast -threads 1 -tune zerolatency -b:v {MBPS}M -maxrate {MBPS}M '
            f'-bufsize {MBPS}M -x264-params fps=30:force-cfr=1:nal-hrd=cbr'
        ),
    )
    wait_aligned(cluster, 'stage')
    at = f'127.0.0.1:{faultlib.free_port()}'
    router = cluster.start('router', '--listen', at, '--routes', cluster.path('routes'))
    time.sleep(1.5)
    url = need(
        cluster.run('srt-url', 'stage', '--at', at, '--key', cluster.issue_key('switcher', 'output'))[1].strip(),
        'no address',
    )
    note(re.sub(r'(passphrase|streamid)=[^&]*', r'\1=...', url))
    other = url.replace('latency=40000', 'latency=40') if control else url
    commands = {
        'ffmpeg': ['ffmpeg', '-nostdin', '-f', 'data', '-i', url, '-map', 0, '-c', 'copy', '-f', 'data', '-'],
        'gstreamer': ['gst-launch-1.0', '-q', 'srtsrc', f'uri={other}', '!', 'fdsink'],
        'srt-live-transmit': ['srt-live-transmit', '-q', other, 'file://con'],
    }
    for name, command in commands.items():
        spawn(command, stdout=open(cluster.path(name + '.ts'), 'wb'))
    began, first = time.time(), {}
    while time.time() < began + WATCH_S:
        time.sleep(0.1)
        first.update(
            {
                name: round(time.time() - began, 1)
                for name in commands
                if name not in first and os.path.getsize(cluster.path(name + '.ts'))
            }
        )
    need('ffmpeg' in first and errors(router).count('joined') >= 3, 'the readers did not connect')
    note('MB read: ' + str({name: round(os.path.getsize(cluster.path(name + '.ts')) / 1e6, 1) for name in commands}))
    return (
        all(first.get(name, 99) < 6 for name in commands),
        f'seconds until the first byte: { {name: first.get(name, f"over {WATCH_S}") for name in commands} }',
    )


faultlib.LIMIT_S += WATCH_S
faultlib.main(check, tools=('ffmpeg', 'gst-launch-1.0', 'srt-live-transmit'), namespace=True)
