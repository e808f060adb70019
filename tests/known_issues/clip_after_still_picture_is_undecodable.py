#!/usr/bin/python3
"""When: Starts a clip or replay over 2 s after a camera's last frame.
Then: The rest of that GOP is left out.

A screen capture sends nothing while its picture is still, here for 4 s, in the middle of a GOP.

A clip that starts 3 s into that must have the pictures that follow, since all that they need is in the history.
Control: the clip starts 1 s into it.

Likely cause, when it was found: the frames back to the keyframe are fetched, and then dropped on the guess that a
camera silent for 2 s has stopped: `forget_lead_in_before` (src/media/out/camera_file_writer.cpp `cut`,
decode_order.cpp) and `Replay::part_to_play` (replay.cpp). Neither asks whether the run has ended. `record` shares
the first.
"""
import collections

import faultlib
from clientlib import start_cluster
from faultlib import need
from medialib import gaps, pictures
from tapelib import Player, Tape, X264, clock


def check(control):
    show = start_cluster()
    tape = Tape(show, 10, codec=X264 + ' -bf 0 -g 60')
    player = Player().add('screen', tape, slot=lambda n: n + 120 * (n >= 125)).play()
    player.until(14.5)
    need(player.stop(), 'not all was saved')
    start, folder = player.began + 125 / 30 + (1 if control else 3), show.path('clip')
    code, _ = show.run(
        'clip', 'screen', '--no-audio', '--start', clock(start), '--end', clock(player.began + 12), '--to', folder
    )
    numbers = tape.numbers()
    lacks = sorted(set(range(125, 235)) - {numbers.get(md5) for _, md5 in pictures(folder + '/screen.mp4')})
    faultlib.note(f'clip exits with {code}; gaps.csv {collections.Counter(row["reason"] for row in gaps(folder))}')
    replay = show.start(
        'serve', 'screen', '--no-audio', '--start', clock(start), '--end', clock(player.began + 12), '--speed', 8
    )
    faultlib.exit_code(replay, 20)
    unplayed = sorted(set(range(125, 235)) - {numbers.get(md5) for _, md5 in pictures(replay.out)})
    return (
        not lacks and not unplayed,
        f'of 110 saved pictures after the start, the clip lacks {len(lacks)} and the replay {len(unplayed)}',
    )


faultlib.main(check, tools=('ffmpeg',), namespace=True)
