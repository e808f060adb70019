#!/usr/bin/python3
"""When: Stock ffmpeg sends a screen and its sound over UDP with a declared delay, and the screen stands still for 9 s.
Then: All the sound of the still is recorded in its last 2 s, up to 7 s late, and is listed as `unsynced`.

Control: the still lasts 6 s.

Likely cause: the muxer holds the last picture with the sound. It comes too late for a time, and silence has reset the
sound's timer, so the sound gets none either. The agent puts frames with no time at most 2 s before their arrival.
"""
import shlex
import signal
import time

from faultlib import Cluster, exit_code, free_port, main, need, spawn
from medialib import TS, _md5s, encoder_command, recorded, stop

X264 = '-c:v libx264 -preset veryfast -tune zerolatency -threads 1 -b:v 150k -x264-params fps=30:force-cfr=1:scenecut=0'


def sounds(path):
    return _md5s(path, '-map 0:a:0 -c copy' + ' -bsf:a aac_adtstoasc' * path.endswith('.ts'))


def check(control):
    show, port = Cluster().up(), free_port()
    record = show.start('record', 'screen', '--to', show.path('iso'))
    ingest = show.start('ingest', 'screen', '--from', f'udp://127.0.0.1:{port}', '--declared-delay-ms', 5)
    time.sleep(4)
    copy = show.path('copy.ts')
    to, last = f'[f=mpegts]udp://127.0.0.1:{port}?pkt_size=1316', 179 + 30 * (6 if control else 9)
    command = encoder_command(video=X264 + rf' -vf select=not(between(n\\,180\\,{last}))', sound='aac')
    encoder = spawn(shlex.split(command.replace(f'{TS} -', f'-map 0 -map 1 -f tee {to}|[f=mpegts]{copy}')))
    time.sleep(24)
    encoder.send_signal(signal.SIGINT)
    exit_code(encoder, 5)
    need(stop(ingest) == 0 and stop(record) == 0, 'a command failed')
    sent = {md5: when for when, md5 in sounds(copy)}
    offsets = [when - sent[md5] for when, md5 in recorded(show.path('iso'), 'screen', sounds) if md5 in sent]
    need(len(offsets) > 500, 'too little was recorded')
    errors = [abs(offset - offsets[150]) for offset in offsets[150:]]
    wrong = sum(error > 0.5 for error in errors)
    return wrong == 0, f'{wrong} of {len(errors)} frames of sound are misplaced, by up to {max(errors):.1f} s'


main(check, tools=['ffmpeg'])
