#!/usr/bin/python3
"""When: Replaces every node in turn, and replays from before the history.
Then: No frame and no gap comes.

After every node has been replaced in turn, a replay from before the history's start still gives the history.

A show runs until the rings have wrapped, and each node is replaced with an empty disk, twice over, waiting for
/readyz. A replay from the show's start must then give frames within 45 s. Control: the nodes are restarted, and keep
their disks.

Likely cause, when it was found: a refilled ring has overwritten nothing, so once all are refilled no node has a
horizon (src/node/store/ring.cpp), and repair does not pass it on. The hole before the history is then neither
expired nor at risk (src/playout/barrier/give_up_policy.cpp), and is waited for as if an agent might send it,
probably for 5 minutes.
"""
import time

from faultlib import exit_code, main, need, note, wait_for
from oplib import Show, limit


def check(control):
    show = Show().up()
    generator, cameras = show.generate(12, 12, '--duration-s', 36, '--genlocked')
    need(exit_code(generator, 80) == 0, 'the show was not saved')
    ended = time.monotonic()
    need(show.run('finish', '--timeout', 15)[0] == 0, 'finish failed before any fault')
    for name in 'abcabc':
        show.kill(name) if control else show.lose_disk(name)
        show.start_node(name)
        show.wait_ready(*'abc')
    began, watch = time.monotonic(), show.rewind(cameras)
    came = wait_for(watch.frames, 45)
    waited = time.monotonic() - began
    gaps = sum(len(group.get('gaps', ())) for group in watch.stop().groups()[:-1])
    recent = show.watch(cameras, '--rewind', 5 + round(time.monotonic() - ended))
    note(f'a replay from inside the history gives {len(wait_for(recent.frames, 5))} frames at once')
    return (
        bool(came),
        f"the replay gave {'its first frame' if came else f'no frame, and {gaps} gaps,'} in {waited:.1f} s",
    )


limit(220)
main(check, namespace=True)
