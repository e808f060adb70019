#!/usr/bin/python3
"""When: The network loses a multiple of 16 packets of bare UDP within one picture.
Then: The damaged picture passes as good.

A stream with no PES lengths loses 16 packets inside its third keyframe. No recorded picture may differ from those
sent. In the control it loses 15.

Likely cause, when it was found: MPEG-TS's counter has four bits, and only decoding could show the rest.
"""
import shlex
import socket
import subprocess
import time

import faultlib
import medialib as m
from faultlib import free_port, need


def check(control):
    cluster = faultlib.Cluster().up()
    port, tape = free_port(), cluster.path('sent.ts')
    subprocess.run([*shlex.split(f'{m.FFMPEG} -f lavfi -i testsrc2=s=320x180:r=30:d=6 -c:v libx264 -tune zerolatency '
                                 '-qp 15 -g 30 -pes_payload_size 0 -f mpegts'), tape], check=True)
    cluster.start('ingest', 'stage', '--from', f'udp://127.0.0.1:{port}', '--declared-delay-ms', 50)
    record = cluster.start('record', 'stage', '--to', cluster.path('take'))
    time.sleep(4)
    stream, began, number, place = faultlib.read(tape), time.time(), -1, 0
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        for packet in (stream[at:at + 188] for at in range(0, len(stream), 188)):
            place += 1
            if packet[1:3] == b'\x41\0':
                number, place = number + 1, 0
                time.sleep(max(began + number / 30 - time.time(), 0))
            if number != 60 or not 10 <= place < (25 if control else 26):
                sender.sendto(packet, ('127.0.0.1', port))
    m.stop(record)
    sent, recorded = {md5 for _, md5 in m.pictures(tape)}, m.recorded(cluster.path('take'), 'stage')
    need(len(recorded) > 100, 'too few pictures were recorded')
    damaged = sum(md5 not in sent for _, md5 in recorded)
    return not damaged, f'{damaged} of {len(recorded)} recorded pictures are damaged'


faultlib.main(check, tools=('ffmpeg',), namespace=True)
