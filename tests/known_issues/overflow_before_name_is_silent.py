#!/usr/bin/python3
"""When: An agent with a small backlog and a nearly full disk starts while it is cut off, and its backlog overflows.
Then: A recorder calls the dropped frames `late`, and names none of the first.

Control: the machine is cut off only once its camera is aligned.

The cause is not traced.
"""
import os
import subprocess
import time

import faultlib
from faultlib import main, need, note
from oplib import Show
from storelib import END_OF_RUN, Audit, capture_machine, log_of, ring_records


def check(control):
    import framealign  # faultlib says where it is
    network = capture_machine()
    show = Show(network=network)
    show.set('agent', 'backlog_mb', 32)
    show.set('agent', 'data', show.path('small'))
    os.mkdir(show.path('small'))
    subprocess.run(['mount', '-t', 'tmpfs', '-o', 'size=200m,mode=700', 'small', show.path('small')], check=True)
    faultlib.cleanups.append(lambda: subprocess.run(['umount', '-l', show.path('small')]))
    show.up(agent=False)
    recorder = show.watch(['cam'], '--complete')
    time.sleep(3)
    if not control:
        network.cut('capture', 'here')
    show.start_agent()

    accepted = []
    publisher = framealign.Publisher(socket=show.path('agent.sock'))
    camera = publisher.open_camera('cam')
    start = framealign.now_ns()
    for number in range(60 * 36):
        exposure = start + number * 10 ** 9 // 60
        time.sleep(max(exposure - framealign.now_ns(), 0) / 1e9)
        if number % 30 == 0:
            camera.anchor(number * 1500, exposure)
        if camera.send(number.to_bytes(4, 'little') + bytes(62000), number * 1500, key=number % 30 == 0):
            accepted.append(number)
        if control and number == 60 * 5:
            network.cut('capture', 'here')
        if number == 60 * (25 if control else 20):
            network.heal('capture', 'here')
    said_yes = publisher.finish(10)
    time.sleep(3)
    dropped = [machine['dropped_frames'] for machine in show.status()['machines']]
    audit = Audit(recorder.stop().groups())

    saved, positions = set(), set()
    for name in 'abc':
        with open(path := os.path.join(show.disk(name), 'ring'), 'rb') as file:
            for _, run, index, offset, size, _ in ring_records(path):
                if size:
                    saved.add(int.from_bytes(os.pread(file.fileno(), 4, offset), 'little'))
                    positions.add((run, index))
    need(saved, 'nothing was saved')
    named = {(run, seq) for (_, run), gaps in audit.gaps.items() for first, last, _ in gaps if last != END_OF_RUN
             for seq in range(first, last + 1)} - positions
    lost = len(set(accepted) - saved)
    note(f'dropped_frames in status: {dropped}; gaps: {dict(audit.gaps)}'[:600])
    note(f"the agent's log: {[line[24:124] for line in log_of(show.agent).splitlines()[1:]]}")
    need(lost, 'the backlog did not overflow')
    return lost <= len(named) and not said_yes, (f'{lost} of {len(accepted)} accepted frames were not saved; gaps name '
                                                 f'{len(named)} unsaved frames; finish() said {said_yes}')


main(check, namespace=True)
