#!/usr/bin/python3
"""When: Compares two `serve` processes of mixed rates, or router readers after a cut.
Then: One exposure has PTSs up to 33 ms apart.

One exposure must have one PTS in every `serve` and at every reader of a router.

One `serve` has cameras of 60 and 59.94 fps, and another only the second. A destination is cut to and fro between a
camera with B-frames and one without, and compared with direct readers. Control: all are 60 fps, with no B-frames.

Likely cause, when it was found: 1. After a cut from a camera with B-frames, the new camera's first pictures are up
to 33 ms (two frames) later on the destination than at a direct reader: 30 pictures in 23 s of cuts. The old camera
finishes its bundle past the keyframe, and TrackClock::fit_among_neighbours (src/media/out/track_clock.cpp) packs the
new pictures behind it, one tick apart. 2. `serve a c` (60 and 59.94 fps) and `serve c` differ by up to 1 ms for 4 to
8% of c's pictures. TsTimeline::as_first_given (src/media/out/ts_batcher.cpp) snaps a tick to any within 1 ms, even
another rate's, so a PTS depends on which other cameras the process has.
"""
import time
from fractions import Fraction

import faultlib
from clientlib import start_cluster
from faultlib import need
from tapelib import Player, Router, Tape, X264, demux


def check(control):
    show = start_cluster()
    tapes = {
        'a': Tape(show, 32, 60, X264 + f' -bf {0 if control else 3} -g 60'),
        'b': Tape(show, 32, 60, X264 + ' -bf 0 -g 47'),
        'c': Tape(show, 32, 60 if control else Fraction(60000, 1001), X264 + ' -bf 0 -g 60'),
    }
    player = Player()
    for name, tape in tapes.items():
        player.add(name, tape)
    player.play()
    router = Router(show, '--destination', 'program=a')
    player.until(2)
    program, direct = router.read('program'), [router.read('a'), router.read('b')]
    both, one = show.start('serve', 'a', 'c'), show.start('serve', 'c')
    player.until(5)
    while time.time() < player.began + 28:
        need(router.route('program', 'b')[0] == router.route('program', 'a')[0] == 0, 'a route was refused')

    def stamps(*paths):
        return {p.data: p.pts for path in paths for p in demux(faultlib.read(path))}

    parts, wrong = [], 0
    for label, x, y in (
        ('two serves', stamps(both.out), stamps(one.out)),
        ('destination and direct reader', stamps(program), stamps(*direct)),
    ):
        apart = [abs(x[data] - y[data]) / 90 for data in x if data in y]
        need(len(apart) > 600, 'too few pictures came')
        wrong += sum(ms > 0.02 for ms in apart)
        parts.append(f'{label}: {sum(ms > 0.02 for ms in apart)} of {len(apart)} differ, by up to {max(apart):.1f} ms')
    return not wrong, '; '.join(parts)


faultlib.main(check, tools=('ffmpeg',), namespace=True)
