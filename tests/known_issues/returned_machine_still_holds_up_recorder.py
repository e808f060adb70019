#!/usr/bin/python3
"""When: An agent crashes, a spare takes its camera, and the first agent is started again.
Then: Recorders go on waiting for it, though it is back and has nothing to send.

Control: the first agent is stopped with SIGTERM.
"""
import time

from faultlib import Cluster, main, need, note
from storelib import Encoder, capture_machine, problems


def check(control):
    network = capture_machine()
    show = Cluster(network=network).up(agent=False)

    def start_first():
        return show.start('agent', '--name', 'capture', '--data', show.path('first'), on='capture')

    agent = start_first()
    show.start('agent', '--name', 'spare', '--socket', show.path('spare.sock'), '--data', show.path('spare'))
    recorder = show.watch(['stage'], '--complete')
    time.sleep(2)
    first = Encoder(show.path('agent.sock'), ['stage']).wait_aligned()
    time.sleep(3)
    agent.terminate() if control else agent.kill()
    first.stop()
    agent.wait()
    time.sleep(1)
    spare = Encoder(show.path('spare.sock'), ['stage']).wait_aligned()
    time.sleep(2)
    agent = start_first()
    time.sleep(25)
    need(agent.poll() is None and len(spare.acked) > 1000, 'the show does not run')
    note(f'status says: {problems(show)}')
    runs = {run for _, run, _ in spare.acked}
    got = sum(int(frame['run']) in runs for frame in recorder.frames())
    return got > 0, f"25 s after its return, the recorder had {got} of the spare's {len(spare.acked)} saved frames"


main(check, namespace=True, seconds=130)
