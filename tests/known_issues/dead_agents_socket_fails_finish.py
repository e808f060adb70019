#!/usr/bin/python3
"""One node is down. A machine is cut off briefly, and its agent crashes at once. Once the link is
back, a new agent closes the old one, and a complete output goes on. The machine's kernel then resends what the dead
agent's sockets still held, and the nodes take it. The output calls those frames `late`, though they were never
acknowledged, and `finish` fails for good with "lacks N frames: dropped" (P19, P198, P229). With all nodes up they are
`source_ended`, and `finish` says safe.

Likely cause: a store takes frames from a session whose source is closed (src/node/store/serve/writer_session.cpp).
While a member is silent, the output passes that run's unknown end but keeps its lane (`may_be_nothing` in
src/playout/complete/camera_merge.cpp), and `take_owed` counts what then comes as a loss.

--control leaves all nodes up.
"""
import time

from faultlib import Network, kill, main, need, note
from oplib import Show


def check(control):
    network = Network('a', 'b', 'c', 'capture')
    show = Show(network=network).up()
    generator, cameras = show.generate(4, 0.1, '--buffer-ms', 20)
    recorder = show.watch_live(cameras, '--complete', '--name', 'iso')
    if not control:
        show.kill('c')
    time.sleep(5)
    count = 0
    for seconds in (7.5, 8.5, 4.4, 7):
        for node in 'abc':
            network.cut('capture', node)
        time.sleep(0.05)
        kill(show.agent)
        time.sleep(seconds)
        for node in 'abc':
            network.heal('capture', node)
        show.start_agent()
        time.sleep(12)
        late = [gap for group in recorder.groups() for gap in group.get('gaps', ()) if gap['reason'] == 'late']
        count = sum(gap['last_seq'] - gap['first_seq'] + 1 for gap in late)
        note(f'after a cut of {seconds} s, the output has called {count} frames late')
        if count:
            break
    need(generator.poll() is None, 'the cameras stopped')
    if not control:
        show.start_node('c')
        show.wait_ready('c')
    generator.terminate()
    code, _ = show.tell('finish', '--timeout', 20)
    return code == 0 and not count, f'{count} frames are late, and finish gave {code}'


main(check, namespace=True, seconds=180)
