#!/usr/bin/python3
"""When: Cuts a clip of over 256 MB in which sound starts late.
Then: That sound is left out up to a keyframe, and the file splits.

A clip of over 256 MB has a camera whose sound starts late. That camera must have one file, with all of its sound.

Control: the clip leaves out the heavy camera, and so is small.

Likely cause, when it was found: Clipper::write (src/media/out/clip.cpp) fixes every camera's tracks once 256 MB are
held; `sound_sample` then discards the new track until a keyframe starts a new part.
"""
import os

import faultlib
from clientlib import start_cluster
from faultlib import need
from medialib import files_of, gaps, recorded, sounds
from tapelib import Player, Tape, X264, clock


def check(control):
    show = start_cluster(ring_gb=0.5)
    stage, sound, heavy = Tape(show, 24, codec=X264 + ' -bf 0 -g 60'), Tape(show, 6, codec='-c:a aac'), Tape(show, 16)
    filler = b'\0\0\1\x0c' + b'\xff' * 600_000 + b'\x80'  # as an encoder with a constant rate adds
    heavy.frames = [(n, dts, key, data + filler) for n, dts, key, data in heavy.frames]
    player = Player().add('stage', stage).add('stage.audio', sound, start=18.6).add('heavy', heavy).play()
    player.until(25)
    need(player.stop(), 'not all was saved')
    folder = show.path('clip')
    code, _ = show.run(
        'clip',
        'stage',
        *['heavy'] * (not control),
        '--start',
        clock(player.began + 0.1),
        '--end',
        clock(player.began + 23.5),
        '--to',
        folder,
        seconds=40,
    )
    need(code == 0, 'clip failed')
    numbers = sound.sound_numbers()
    lacks = set(range(220)) - {numbers.get(md5) for _, md5 in recorded(folder, 'stage', sounds)}
    files = [os.path.basename(path) for path in files_of(folder, 'stage')]
    return (
        not lacks and len(files) == 1,
        (
            f'files {files}; {len(lacks)} of 220 frames of sound are missing; gaps.csv says'
            f' { {row["reason"] for row in gaps(folder)} }'
        ),
    )


faultlib.main(check, tools=('ffmpeg',), namespace=True)
