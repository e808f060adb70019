#!/usr/bin/python3
"""When: An encoder sends no picture for over 10 s in mid-GOP.
Then: `ingest` silently drops pictures and sound up to the next keyframe.

A screen's encoder, with a declared delay, sends no picture while the screen is still, for 11 s. Its sound goes on.

It does not restart and no byte is lost, so every picture and all of the sound must be recorded. Control: it is still
for 6 s.

Likely cause, when it was found: PictureTrack::tend (src/media/in/picture_track.cpp) ends the stream after
kEncoderGoneAfter with no picture, though the same stream is still delivering sound and its continuity counter is
unbroken. Then Ingest::add resets `sound_since_` at each picture, so Ingest::add_sound (ingest.cpp) discards sound
that was running alone until a keyframe comes.
"""
import collections
import shlex
import subprocess
import time

import faultlib
from clientlib import start_cluster
from faultlib import need
from medialib import FFMPEG, errors, gaps, pictures, recorded, sounds, stop
from tapelib import X264, demux


def check(control):
    show = start_cluster()
    still, path, take = 6 if control else 11, show.path('sent.ts'), show.path('take')
    subprocess.run(
        shlex.split(
            f"{FFMPEG} -f lavfi -i testsrc2=s=160x90:r=30,noise=alls=4:allf=t -f lavfi -i anoisesrc=r=48000:a=0.2 -t 24"
            f" -vf \"select='not(between(t,6.2,{6.2 + still}))'\" -fps_mode passthrough {X264} -bf 0 -g 60 -c:a aac"
            f" -max_interleave_delta 0 -muxdelay 0 -omit_video_pes_length 0 -pes_payload_size 0 {path}"
        ),
        check=True,
    )
    ingest = show.start(
        'ingest', 'screen', '--declared-delay-ms', 50, '--fps', 30, '--free-running', stdin=subprocess.PIPE
    )
    recorder = show.start('record', 'screen', '--to', take)
    time.sleep(4)
    data, began = faultlib.read(path), time.monotonic()
    stamps = iter(demux(data))
    for at in range(0, len(data), 188):
        if data[at + 1] & 0x5F == 0x41:  # a PES packet begins
            ingest.stdin.flush()
            time.sleep(max(0, began + next(stamps).dts / 90000 - time.monotonic()))
        ingest.stdin.write(data[at:at + 188])
    ingest.stdin.close()
    code = faultlib.exit_code(ingest, 10)
    need(stop(recorder) == 0, 'record failed')
    lost = []
    for kind in (pictures, sounds):
        got = {md5 for _, md5 in recorded(take, 'screen', kind)}
        lost.append(sum(md5 not in got for when, md5 in kind(path) if 4 < when < 23))
    faultlib.note(
        f'ingest: {errors(ingest).splitlines()[-1][24:]}; gaps.csv:'
        f' {collections.Counter((row["camera"], row["reason"], row["in_file"]) for row in gaps(take))}'
    )
    return (
        not any(lost),
        f'{lost[0]} pictures and {lost[1]} frames of sound were sent and are not recorded; ingest exits with {code}',
    )


faultlib.main(check, tools=('ffmpeg',), namespace=True)
