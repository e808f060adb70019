#!/usr/bin/python3
"""When: Starts a clip of open GOPs just before a keyframe.
Then: Its first pictures are left out.

Clips of an HEVC camera with x265's default, open GOPs must have pictures from their start, wherever that falls.

Control: closed GOPs.

Likely cause, when it was found: LogIndex::last_before (src/node/store/log_index.cpp) takes a keyframe whose *bundle*
begins before the start, though the keyframe itself is shown after it. Its leading pictures need the GOP before,
which is never fetched. `serve --start` and `instant_picture` use the same search.
"""
import faultlib
from clientlib import start_cluster
from faultlib import need
from medialib import gaps, pictures
from tapelib import Player, Tape, clock


def check(control):
    show = start_cluster()
    tape = Tape(
        show,
        12,
        60,
        codec=(
            '-c:v libx265 -preset ultrafast -b:v 150k -g 60 -x265-params'
            f' log-level=none:pools=1{":open-gop=0" * control}'
        ),
    )
    player = Player().add('stage', tape).play()
    player.until(12.5)
    need(player.stop(), 'not all was saved')
    numbers, short = tape.numbers(), {}
    keyframe = next(n for n, _, key, _ in tape.frames if key and n > 300)
    for first in range(keyframe - 6, keyframe + 3):
        folder = show.path(f'clip-{first}')
        code, _ = show.run(
            'clip',
            'stage',
            '--no-audio',
            '--start',
            clock(player.began + first / 60 - 0.004),
            '--end',
            clock(player.began + 8),
            '--to',
            folder,
        )
        need(code == 0, 'clip failed')
        got = {numbers.get(md5) for _, md5 in pictures(folder + '/stage.mp4')}
        if lacks := sorted(set(range(first, 470)) - got):
            short[first] = lacks
        faultlib.note(f'from picture {first}: lacks {lacks}; gaps.csv {[row["reason"] for row in gaps(folder)]}')
    return not short, f'{len(short)} of 9 clips lack saved pictures at their start: {short}'


faultlib.main(check, tools=('ffmpeg',), namespace=True)
