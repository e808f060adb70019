#!/usr/bin/python3
"""When: A node fails while a fourth is long dead.
Then: Recorders and replays with an idle camera stop for minutes.

Of four nodes, the one without a seat died a while ago. Its frames have been copied, and the other three are ready.
Now one node fails. A recorder of a running camera and of one that is between takes must pause for under 2 s.

Control: the fourth node was drained instead.

Likely cause, when it was found: `judge_answers` (src/playout/barrier/give_up_policy.cpp) wants `answers.missing <=
1`, and counts a member that has been absent, and repaired around, for any time. So it will not pass an idle camera,
though the stores that answer say that its agent released it, and the barrier holds every other camera behind that
one.
"""
import time

from faultlib import Cluster, NODES, free_port, main, need
from storelib import Encoder, xxh3


def ranking(camera):
    return sorted('abcd', key=lambda node: -xxh3(node.encode(), xxh3(camera.encode())))


def check(control):
    show = Cluster().up()
    show.address['d'] = f'127.0.0.1:{free_port()}'
    show.start_node('d', '--listen', show.address['d'])
    show.wait_ready(*NODES, 'd')
    idle = next(name for number in range(99) if ranking(name := f'stage{number}')[-1] != 'd')  # three names in four
    take = Encoder(show.path('agent.sock'), [idle]).wait_aligned()
    Encoder(show.path('agent.sock'), ['wide']).wait_aligned()
    recorder = show.watch(['wide', idle], '--complete')
    time.sleep(2)
    need(take.stop().wait_acked(5), 'the take was not saved')
    if control:
        need(show.run('drain', 'd')[0] == 0, 'the drain failed')
    else:
        show.kill('d')
    time.sleep(15)
    show.wait_ready(*NODES)
    need(show.status()['single_copy_frames'] == 0, 'repair has not ended')

    def longest_pause(seconds):
        end, count, moved, longest = time.monotonic() + seconds, len(recorder.frames()), time.monotonic(), 0
        while (now := time.monotonic()) < end:
            if count < (count := len(recorder.frames())):
                moved = now
            longest = max(longest, now - moved)
            time.sleep(0.1)
        return longest
    need(longest_pause(4) < 2, 'the recorder does not run with three nodes')
    show.kill('c')
    fresh = show.watch(['wide', idle], '--rewind', 10)
    pause = longest_pause(40)
    return pause < 2 and fresh.frames(), (f'in the 40 s after node c died, the recorder stood still for {pause:.1f} s, '
                                          f'and a new replay gave {len(fresh.frames())} frames')


main(check, seconds=120)
