#!/usr/bin/python3
"""When: Replays a camera that has sound alone.
Then: The first 0.7 s are silently left out.

A replay of commentary, a camera with sound alone, must play from its start.

Control: the camera has a picture too.

Likely cause, when it was found: TsBatcher::learn_format (src/media/out/ts_batcher.cpp) discards sound for
kPictureShowsWithin while it waits for a picture, also under `Opening::kept`, where it should be held.
"""
import faultlib
from clientlib import start_cluster
from faultlib import need
from tapelib import Player, Tape, adts_frames, clock, demux


def check(control):
    show = start_cluster()
    sound, picture = Tape(show, 10, codec='-c:a aac'), Tape(show, 10)
    player = Player().add('commentary.audio', sound)
    (player.add('commentary', picture) if control else player).play().until(10.5)
    need(player.stop(), 'not all was saved')
    replay = show.start('serve', 'commentary', '--start', clock(player.began + 4), '--end', clock(player.began + 7))
    need(faultlib.exit_code(replay, 25) == 0, 'the replay failed')
    got = {
        sound.number_of.get(frame)
        for p in demux(faultlib.read(replay.out))
        if p.data[:1] == b'\xff'
        for frame in adts_frames(p.data)
    }
    due = {n for n in range(500) if 4.03 < n / sound.rate < 6.9}
    need(got, 'no sound came')
    return (
        due <= got,
        (
            f'{len(due - got)} of {len(due)} frames of sound are missing; it begins'
            f' {float(min(got) / sound.rate) - 4:.2f} s after --start'
        ),
    )


faultlib.main(check, tools=('ffmpeg',), namespace=True)
