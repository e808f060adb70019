#!/usr/bin/python3
"""When: SRT gives up on a multiple of 16 TS packets.
Then: `ingest` saves damaged pictures as good.

ffmpeg sends over SRT through a relay that loses some frames' packets for good, so SRT gives them up as too late.

That must cost the pictures up to the next keyframe, and no recorded picture may differ from those sent. Each outage
costs a multiple of 16 TS packets, as one in 16 does by chance. Control: none does.

Likely cause, when it was found: SrtInput::receive (src/media/transport/srt_input.cpp) ignores the jump in
SRT_MSGCTRL's sequence numbers, and leaves it to MPEG-TS's 4-bit counter. RTP calls `note_loss()` here.
"""
import select
import shlex
import socket
import time

import faultlib
from clientlib import start_cluster
from faultlib import need, spawn
from medialib import FFMPEG, errors, recorded, stop
from tapelib import Tape, X264


def relay(near, there, control, seconds):
    far, caller = socket.socket(type=socket.SOCK_DGRAM), None
    begins, end, lost, doomed, outages = time.time() + 5, time.time() + seconds, 0, set(), 0
    while time.time() < end:
        for side in select.select([near, far], [], [], 0.2)[0]:
            datagram, sender = side.recvfrom(2000)
            if side is far:
                near.sendto(datagram, caller)
                continue
            caller, is_data = sender, datagram[0] < 128
            if is_data and not datagram[4] & 4:  # not a retransmission
                video = [
                    datagram[at:at + 188]
                    for at in range(16, len(datagram), 188)
                    if datagram[at + 1] & 31 == 1 and datagram[at + 2] == 0
                ]
                between_frames = not video or video[0][1] & 64
                if lost and between_frames and (lost % 16 == 0) != control:
                    begins, lost, outages = time.time() + 1.1, 0, outages + 1
                if lost or (between_frames and video and time.time() > begins):
                    lost += len(video)
                    doomed.add(datagram[:4])
            if not is_data or datagram[:4] not in doomed:
                far.sendto(datagram, there)
    return outages


def check(control):
    show = start_cluster()
    tape = Tape(show, 45, codec=X264 + ' -bf 0 -g 30')
    here, there = ('127.0.0.1', faultlib.free_port()), ('127.0.0.1', faultlib.free_port())
    ingest = show.start('ingest', 'crane', '--from', 'srt://%s:%d' % there, '--declared-delay-ms', 50, '--free-running')
    recorder = show.start('record', 'crane', '--to', show.path('take'))
    with socket.socket(type=socket.SOCK_DGRAM) as near:
        near.bind(here)
        time.sleep(2)
        spawn(
            shlex.split(
                f'{FFMPEG} -re -i {tape.path} -c copy -f mpegts -omit_video_pes_length 0 -flush_packets 1'
                ' srt://%s:%d?latency=40000' % here
            )
        )
        outages = relay(near, there, control, 35)
    need(stop(recorder) == 0, 'record failed')
    known, got = tape.numbers(), recorded(show.path('take'), 'crane')
    need(len(got) > 200 and outages > 5, 'too few pictures or outages')
    damaged = sum(md5 not in known for _, md5 in got)
    return (
        not damaged,
        (
            f'{damaged} of {len(got)} recorded pictures are damaged; ingest warned of'
            f' {errors(ingest).count("were lost")} of {outages} outages'
        ),
    )


faultlib.main(check, tools=('ffmpeg',), namespace=True)
