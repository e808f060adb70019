#!/usr/bin/python3
"""When: One node is down while a take ends and is saved. Its machine is then switched off, the node returns, and the
camera's next take is on another machine.
Then: Recorders stand still for 5 minutes, though two nodes know that the first machine had nothing more.

Control: the node is not restarted.

Cause: the node recalls the first machine from its facts, and calls it displaced. Only goodbyes are passed on.
"""
import time

from faultlib import Cluster, kill, main, need, note
from storelib import Encoder, capture_machine, problems


def check(control):
    show = Cluster(network=capture_machine()).up()
    show.start('agent', '--name', 'spare', '--socket', show.path('spare.sock'), '--data', show.path('spare'))
    recorder = show.watch(['stage'], '--complete')
    time.sleep(2)
    first = Encoder(show.path('agent.sock'), ['stage']).wait_aligned()
    time.sleep(3)
    if not control:
        show.kill('c')
    time.sleep(2)
    need(first.stop().wait_acked(5), 'the first take was not saved')
    time.sleep(3)
    kill(show.agent)
    if not control:
        show.start_node('c')
    show.wait_ready('c')
    time.sleep(3)
    second = Encoder(show.path('spare.sock'), ['stage']).wait_aligned()
    time.sleep(85)
    need(len(second.acked) > 1000, 'the show does not run')
    note(f'status says: {problems(show)}')
    runs = {run for _, run, _ in second.acked}
    got = sum(int(frame['run']) in runs for frame in recorder.frames())
    return got > 0, f'85 s into the second take, the recorder had {got} of its {len(second.acked)} saved frames'


main(check, namespace=True, seconds=160)
