#!/usr/bin/python3
"""When: Clips a camera whose sound starts before its picture.
Then: Up to 3 s of sound are left out, or the picture starts at another timecode.

A camera's sound runs throughout, and its picture starts at 12 s. Clips from 9.5 s and from 5 s are cut, with another
camera.

Each must have all of that sound, in files that all start at one timecode. Control: the picture runs throughout too.

Likely cause, when it was found: src/media/out/camera_file_writer.cpp. `sound_sample` discards sound while `part ==
0` ("a file starts at its first keyframe"), which is untrue of a clip. After kPictureShowsWithin it starts a part
with sound alone, and `start_part` uses the clip's start only for the first part.
"""
import os

import faultlib
from clientlib import start_cluster
from faultlib import need
from medialib import files_of, gaps, pictures, recorded, sounds, timecode
from tapelib import Player, Tape, clock


def check(control):
    show = start_cluster()
    picture, sound = Tape(show, 18), Tape(show, 18, codec='-c:a aac')
    player = (
        Player().add('wide', picture).add('close.audio', sound).add('close', picture, start=0 if control else 12).play()
    )
    player.until(18.5)
    need(player.stop(), 'not all was saved')
    numbers, right, parts = sound.sound_numbers(), True, []
    for start in (9.5, 5):
        folder = show.path(f'clip-{start}')
        need(
            show.run(
                'clip',
                'wide',
                'close',
                '--start',
                clock(player.began + start),
                '--end',
                clock(player.began + 16),
                '--to',
                folder,
            )[0]
            == 0,
            'clip failed',
        )
        lacks = {n for n in range(800) if start + 0.05 < n / sound.rate < 15.9} - {
            numbers.get(md5) for _, md5 in recorded(folder, 'close', sounds)
        }
        starts = {
            os.path.basename(path): timecode(path)[0]
            for name in ('wide', 'close')
            for path in files_of(folder, name)
            if pictures(path)
        }
        right &= not lacks and len(set(starts.values())) == 1
        parts.append(
            f'from {start} s: {len(lacks)} frames of sound are missing, gaps.csv has {len(gaps(folder))} rows, and the'
            f' files start at {starts}'
        )
    return right, '; '.join(parts)


faultlib.main(check, tools=('ffmpeg', 'ffprobe'), namespace=True)
