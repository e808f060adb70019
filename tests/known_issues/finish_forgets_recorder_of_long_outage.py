#!/usr/bin/python3
"""`finish` forgets a recorder that lost power together with two nodes, if the third node stays up for 10 minutes.

A recorder dies in mid-show along with nodes b and c. When those return, over 10 minutes later, status has no problem
and `finish` says that it is safe, though the recording lacks the end of the show. It should wait for a recorder that
went silent, as it does if the third node loses power too (the control).

Cause: a complete output has no hold, so `finish` knows of it only from status. Roster::review()
marks nothing as missed for good while no majority answers, and drops an output after
kRememberOffline. The logbooks of b and c still list the recorder, but Tracker::hear_stored() throws that away, since
a's page watched a moment longer. It takes 11 minutes, as that time is no setting.
"""
import time

import faultlib
from faultlib import kill, need, note
from oplib import Show, stop_all

OUTAGE_S = 620


def check(control):
    show = Show().up()
    generator, cameras = show.generate(1, 0.1)
    recorder = show.watch_live(cameras, '--complete', '--name', 'iso')
    time.sleep(6)
    victims = 'abc' if control else 'bc'
    kill(recorder.process, *(show.nodes[name] for name in victims))
    time.sleep(10)
    generator.terminate()
    time.sleep(OUTAGE_S - 10)
    for name in victims:
        show.start_node(name)
    show.wait_ready(*'abc')
    stop_all([generator])
    time.sleep(8)
    note(f'status: {show.problems()}')
    code, said = show.tell('finish', '--timeout', 15)
    need(code == 0 or 'iso' in said, 'finish waits for something else')
    history = show.watch(cameras, '--rewind', OUTAGE_S + 150, '--name', 'replay')
    time.sleep(8)
    lacks = len(history.stop().frames()) - len(recorder.frames())
    need(lacks > 0, 'the recorder lacks nothing')
    return code != 0, f'finish exited with {code}, and the recorder lacks {lacks} saved frames'


faultlib.main(check, seconds=OUTAGE_S + 120)
