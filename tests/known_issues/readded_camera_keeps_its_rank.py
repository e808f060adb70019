#!/usr/bin/python3
"""When: Adds a camera again on a full link.
Then: It pushes out one that was on air before it.

On a link that is too small, of cameras of equal importance the one that was added last is shed.

An output has `old`, `a` and `b`. It drops `old`, and later adds it again, on a link that carries only two of them.
Control: the output did not have `old` before.

Likely cause, when it was found: Feeds::activate (src/playout/barrier/feeds.cpp) orders by Camera::number, which is
the order of FIRST subscription, and Shedding::rank_cameras uses that order. Elsewhere: cursors carry the numbers on.
"""
import json
import subprocess
import sys
import time

from clientlib import Cameras, start_cluster, steady
from faultlib import Network, main, need, spawn

OUTPUT = r'''
import collections, json, sys, time
import framealign
def play(seconds):
    end, frames = time.monotonic() + seconds, collections.Counter()
    while time.monotonic() < end:
        frames.update(frame.camera for frame in getattr(subscriber.next(0.1), 'frames', []))
    return frames
with framealign.Subscriber(['a'] if sys.argv[1] == 'control' else ['old', 'a']) as subscriber:
    play(3)
    subscriber.drop_camera('old')
    play(3)
    subscriber.add_camera('b')
    before = play(5)
    subscriber.add_camera('old')
    play(8)
    print(json.dumps([before, play(10)]))
'''


def check(control):
    network = Network('switcher')
    network.address.update(dict.fromkeys('abc', network.address['here']))
    start_cluster(network=network)
    need(
        subprocess.run('tc qdisc add dev port1 root tbf rate 22mbit burst 32k latency 50ms'.split()).returncode == 0,
        'no tc',
    )
    Cameras(*[steady(name, size=16_667, genlocked=True) for name in ('old', 'a', 'b')]).wait_aligned()
    time.sleep(2)
    output = spawn(
        [sys.executable, '-B', '-c', OUTPUT, 'control' if control else 'readd'],
        network.prefix['switcher'],
        stdout=subprocess.PIPE,
    )
    before, after = json.loads(output.communicate()[0])
    need(before.get('b', 0) > 200 and after.get('a', 0) > 300, 'two cameras did not fit')
    return after.get('b', 0) > after.get('old', 0), f'frames in 10 s, once `old` had been added last: {after}'


main(check, tools=['tc'], namespace=True)
