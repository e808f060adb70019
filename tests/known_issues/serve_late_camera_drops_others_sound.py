#!/usr/bin/python3
"""When: A camera starts while `serve` runs.
Then: The other cameras silently lose a frame or two of sound.

In `serve left a b c`, the start of other cameras must not cost `left` any of its sound.

`left` has quiet sound, so its frames are small. The others start 6, 9 and 12 s late. Control: they run from the
start.

Likely cause, when it was found: TsMuxer::start_tables (src/media/out/ts_muxer.cpp) replaces the muxer without
flushing it. The router does the same when a destination's tracks change.
"""
import faultlib
from clientlib import start_cluster
from faultlib import need
from medialib import errors
from tapelib import Player, Tape, adts_frames, demux


def check(control):
    show = start_cluster()
    picture, sound = Tape(show, 20), Tape(show, 20, codec='-c:a aac -b:a 16k')
    player = Player().add('left', picture).add('left.audio', sound)
    for name, start in (('a', 6), ('b', 9.01), ('c', 12.05)):
        player.add(name, picture, start=0 if control else start)
    player.play().until(0)
    serve = show.start('serve', 'left', 'a', 'b', 'c')
    player.until(18)
    heard = [
        sound.number_of[frame]
        for p in demux(faultlib.read(serve.out))[:-9]
        if p.data[:1] == b'\xff'
        for frame in adts_frames(p.data)
    ]
    need(len(heard) > 500, 'too little sound came')
    lost = sorted(set(range(heard[0], heard[-1])) - set(heard))
    return (
        not lost,
        f'frames {lost} of left\'s sound are not in the stream; serve warned {errors(serve).count("missing")} times',
    )


faultlib.main(check, tools=('ffmpeg',), namespace=True)
