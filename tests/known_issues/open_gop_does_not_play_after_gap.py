#!/usr/bin/python3
"""When: Serves H.264 with open GOPs across a gap.
Then: Pictures after it do not play, or play out of order.

Cameras with open GOPs, H.264 and HEVC, go through three restarts of their agent.

Every picture that `serve` sends must play, in its place, in a stock ffmpeg. Control: closed GOPs.

Likely cause, when it was found: after a gap, `serve` goes on at a CRA or recovery point as if nothing were missing,
so the decoder's picture order count is wrong and its old references stay. The router knows the cure for HEVC
(`hevc_with_broken_link`, src/media/router/splicer.cpp), but uses it only at a cut.
"""
import subprocess
import time

import faultlib
from clientlib import start_cluster
from faultlib import need
from medialib import pictures, stop
from tapelib import Player, Tape, X264


def check(control):
    show = start_cluster()
    tapes = {
        'avc': Tape(show, 36, 60, X264 + f':open-gop={int(not control)} -bf 3 -g 60'),
        'hevc': Tape(
            show,
            36,
            60,
            (
                '-c:v libx265 -preset ultrafast -b:v 150k -g 60 -x265-params'
                f' log-level=none:pools=1:open-gop={int(not control)}'
            ),
        ),
    }
    serves = {name: show.start('serve', name) for name in tapes}
    player = Player().add('avc', tapes['avc']).add('hevc', tapes['hevc']).play()
    for when, away in ((5.5, 0.2), (13.5, 2), (23.5, 3)):
        player.until(when)
        faultlib.kill(show.agent)
        time.sleep(away)
        show.start_agent()
    player.until(38)
    parts, wrong = [], 0
    for name, tape in tapes.items():
        stop(serves[name])
        numbers = tape.numbers()
        for label, path in [('serve', serves[name].out)]:
            held = subprocess.run(
                ['ffprobe', '-v', 'quiet', '-select_streams', 'v', '-show_entries', 'packet=pos', '-of', 'flat', path],
                capture_output=True,
            ).stdout.count(b'.pos=')
            need(held > 1000, 'too few pictures came')
            got = pictures(path)
            order = [numbers[md5] for _, md5 in got if md5 in numbers]
            back = sum(b < a for a, b in zip(order, order[1:]))
            wrong += held - len(order) + back
            parts.append(f'{label} {name}: {held - len(order)} of {held} do not play, {back} steps back')
    return not wrong, '; '.join(parts)


faultlib.LIMIT_S += 40
faultlib.main(check, tools=('ffmpeg', 'ffprobe'), namespace=True)
