#!/usr/bin/python3
"""When: A screen stands still for 4 s, changes once more, and its encoder ends the take cleanly over SRT.
Then: The pictures of that last change, which had reached `ingest`, are never saved. It exits with 0, and lists no gap.

Control: the encoder keeps its connection open for 2 s after its last byte.

Cause: once the peer has closed, `SrtInput::receive` waits for buffered packets only until the latency has passed since
`last_heard_`. That is the last packet that was handed over, so after a still the time is already up.
"""
import shlex
import subprocess
import time

from faultlib import Cluster, exit_code, free_port, main, need, spawn
from medialib import FFMPEG, encoder_command, gaps, pictures, recorded, stop

X264 = '-c:v libx264 -preset veryfast -tune zerolatency -threads 1 -b:v 150k -x264-params fps=30:force-cfr=1:scenecut=0'


def check(control):
    show, port = Cluster().up(), free_port()
    record = show.start('record', 'screen', '--to', show.path('iso'))
    ingest = show.start('ingest', 'screen', '--from', f'srt://127.0.0.1:{port}', '--srt-latency-ms', 500)
    time.sleep(4)
    sender = spawn(
        shlex.split(
            f'{FFMPEG} -probesize 32 -analyzeduration 1 -f data -raw_packet_size 1316 -i - -map 0 -c copy '
            f'-flush_packets 1 -f data srt://127.0.0.1:{port}?mode=caller&latency=500000&linger=5'
        ),
        stdin=subprocess.PIPE,
        bufsize=0,
    )
    command = encoder_command(video=X264 + r' -vf select=lt(n\\,150)+gte(n\\,270) -frames:v 158')
    encoder = spawn(shlex.split(command), stdout=subprocess.PIPE)
    with open(show.path('copy.ts'), 'wb') as copy:
        while data := encoder.stdout.read1():
            sender.stdin.write(data)
            copy.write(data)
    time.sleep(2 if control else 0.1)
    sender.stdin.close()
    need(exit_code(sender, 10) == 0, 'the sender failed')
    time.sleep(3)
    need(stop(ingest) == 0 and stop(record) == 0, 'a command failed')
    sent, got = pictures(show.path('copy.ts')), {md5 for _, md5 in recorded(show.path('iso'), 'screen')}
    need(len(got) > 100 and len(sent) == 158, 'too little was sent or recorded')
    missing = sum(md5 not in got for _, md5 in sent[-8:])
    named = sum(row['in_file'] == 'no' and row['reason'] != 'hole' for row in gaps(show.path('iso')))
    return missing < 3, f'{missing} of the 8 pictures after the still are in no file; {named} rows say so'


main(check, tools=['ffmpeg'])
