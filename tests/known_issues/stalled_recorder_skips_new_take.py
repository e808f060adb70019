#!/usr/bin/python3
"""When: A recorder stalls for 10 s while a camera starts.
Then: It lacks up to 227 of that camera's saved frames.

A recorder of a busy show stalls for 12 s. One second into that, a camera that was between takes starts. No node,
machine or link fails. The recorder must catch up with every frame.

Control: the take starts 2 s before the stall.

Likely cause, when it was found: on waking, a connection reads 512 KB a turn (src/platform/io/connection.cpp), so the
tick runs before the Presence that tells of the new run. `StorePoll` counts an answer for as long as its connection
lasts (src/playout/barrier/store_poll.cpp), so `judge_answers` (give_up_policy.cpp) takes the word from before the
stall, and gives the camera up through the *present* time less 4.5 s. That is never taken back: the barrier no longer
waits for the camera, and its frames race the others'. It should give up only as far as the stores' last answer.
"""
import os
import random
import signal
import subprocess
import time

from faultlib import Cluster, main, need, note, wait_for
from storelib import Audit, Encoder, replay

COUNT, MBPS = int(os.environ.get('COUNT', 24)), float(os.environ.get('MBPS', 8))


def check(control):
    show = Cluster(ring_gb=1.2).up()
    idle = [f'stage{number}' for number in range(3)]
    others = [f'camera-{number}' for number in range(COUNT)]
    busy, _ = show.generate(COUNT, MBPS, '--genlocked')
    time.sleep(6)
    recorders = [show.watch(others + idle, '--complete') for _ in range(4)]
    need(wait_for(lambda: all(recorder.frames() for recorder in recorders), 15), 'the recorders did not start')
    time.sleep(2)

    def start():
        return Encoder(show.path('agent.sock'), idle)

    if control:
        take = start()
        time.sleep(2)
    # A stall can come at any moment. This picks one at which frames are on their way.
    for recorder in recorders:
        for attempt in range(300):
            time.sleep(random.uniform(0.005, 0.04))
            recorder.process.send_signal(signal.SIGSTOP)
            time.sleep(0.03)
            if len(waiting := unread(recorder.process)) >= 3 and sorted(waiting)[-3] > 300000:
                break
            recorder.process.send_signal(signal.SIGCONT)
        else:
            recorder.process.send_signal(signal.SIGSTOP)
        note(f'a recorder stalls at try {attempt + 1}, with these bytes unread: {sorted(waiting)[-3:]}')
    time.sleep(0.5)
    if not control:
        take = start()
    time.sleep(10)
    for recorder in recorders:
        recorder.process.send_signal(signal.SIGCONT)
    time.sleep(2)
    busy.terminate()
    need(take.stop().wait_acked(10), 'the take was not saved')
    time.sleep(8)
    saved = set(replay(show, idle, take.acked, patience=3).released)
    need(len(saved) > 1800, f'a replay gave only {len(saved)} frames')
    fates = [Audit(recorder.stop().groups()).fates(saved) for recorder in recorders]
    return (
        all(set(fate) == {'released'} for fate in fates),
        f'of {len(saved)} acknowledged frames that a replay gives, the recorders have {fates}',
    )


def unread(process):
    lines = subprocess.run(['ss', '-tnpH'], capture_output=True, text=True).stdout.splitlines()
    return [int(line.split()[1]) for line in lines if f'pid={process.pid},' in line]


main(check, tools=['ss'], seconds=150)
