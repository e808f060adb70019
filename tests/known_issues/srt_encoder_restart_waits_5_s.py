#!/usr/bin/python3
"""When: Restarts an encoder that calls `ingest` over SRT.
Then: It is not read for 5 s.

An ffmpeg that sends to `ingest` over SRT is killed, and started again at once, three times. `serve` shows the
camera.

Each new encoder should be live from its first or second keyframe. The control stops each with Ctrl-C, so that it
hangs up.

Likely cause, when it was found: src/media/transport/srt_input.cpp looks for a new caller with `await_input(0ms,
listener_)`, which makes a fresh epoll for each look (src/media/common/srt_socket.cpp). libsrt 1.5.1, which Debian 12
ships, does not report a caller that was queued before the listener was added to the epoll (Haivision/srt PR 2444).
With a wait of 0 ms that is practically every caller, so the rule "a new caller replaces one that has fallen silent"
(srt_input.cpp) does not run.
"""
import shlex
import time

import faultlib
from faultlib import kill, need, note, spawn
from medialib import encoder_command, errors, pictures, stop


def check(control):
    cluster = faultlib.Cluster().up()
    at = f'srt://127.0.0.1:{faultlib.free_port()}'
    ingest = cluster.start('ingest', 'stage', '--from', at, '--free-running')
    time.sleep(3)
    serve = cluster.start('serve', 'stage')
    copies = [cluster.path(f'sent-{index}.ts') for index in range(4)]
    muxer = 'f=mpegts:mpegts_copyts=1:max_delay=0:omit_video_pes_length=0:flush_packets=1'
    for copy in copies:
        command = encoder_command().split(' -f mpegts')[0]
        encoder = spawn(
            [
                *shlex.split(command),
                '-map',
                0,
                '-muxdelay',
                0,
                '-f',
                'tee',
                f'[{muxer}]{at}?latency=40000|[{muxer}]{copy}',
            ]
        )
        time.sleep(9)
        need(encoder.poll() is None, 'the encoder could not call')
        stop(encoder, 5) if control else kill(encoder)
    time.sleep(2)
    stop(serve)
    live, waits = {md5 for _, md5 in pictures(serve.out)}, []
    for copy in copies[1:]:
        sent = pictures(copy)
        waits.append(round(min([when for when, md5 in sent if md5 in live] + [sent[-1][0]]) - sent[0][0], 1))
    note(errors(ingest))
    need(len(live) > 300, 'the camera was hardly live')
    return max(waits) < 2.5, f"seconds from each new encoder's first keyframe to its first live picture: {waits}"


faultlib.main(check, tools=('ffmpeg',), namespace=True)
