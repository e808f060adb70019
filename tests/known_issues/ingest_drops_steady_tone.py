#!/usr/bin/python3
"""When: Sends a steady tone as MP2 over UDP.
Then: `ingest` takes 60% of it for duplicates, and says nothing.

ffmpeg sends a 1 kHz line-up tone as MP2 at 192 kbps, in MPEG-TS over UDP on loopback, and `record` records it.

No packet is lost, so the file should have all of the sound. The control's tone is 997 Hz, whose frames all differ.

Likely cause, when it was found: src/media/transport/ts_cleaner.cpp drops any datagram that equals one of the last 8,
unless it is filler. ffmpeg's PES packets for sound are 16 TS packets long at 64, 96, 160, 192 and 320 kbps, so the
continuity counters repeat too, and with equal frames the later datagrams of each PES packet are rightly identical.
It is dropped even though its counters continue the stream (`continues_its_stream` is true).
"""
import shlex
import time

import faultlib
from faultlib import exit_code, need, note, spawn
from medialib import FFMPEG, errors, listed_missing, recorded, sounds, stop

SECONDS = 12


def check(control):
    cluster = faultlib.Cluster().up()
    at = f'udp://127.0.0.1:{faultlib.free_port()}'
    ingest = cluster.start('ingest', 'commentary', '--from', at, '--declared-delay-ms', 150, '--free-running')
    take = cluster.path('take')
    recorder = cluster.start('record', 'commentary', '--to', take)
    time.sleep(4)
    tone = f'aevalsrc=0.125*sin(2*PI*mod(n*{997 if control else 1000}\\\\,48000)/48000):s=48000:c=stereo:d={SECONDS}'
    encoder = spawn(
        shlex.split(f'{FFMPEG} -re -f lavfi -i {tone} -c:a mp2 -b:a 192k -f mpegts -flush_packets 1 {at}?pkt_size=1316')
    )
    need(exit_code(encoder, SECONDS + 10) == 0, 'the encoder failed')
    time.sleep(1)
    need(stop(recorder) == 0, 'record failed')
    sent, got = SECONDS * 48000 // 1152, len(recorded(take, 'commentary', sounds))
    note(f'ingest said: {errors(ingest)[-400:]}')
    return (
        got > sent - 25,
        (
            f'{got} of {sent} frames of sound are in the file; gaps.csv lists'
            f' {listed_missing(take, "commentary.audio")} as missing'
        ),
    )


faultlib.main(check, tools=('ffmpeg',), namespace=True)
