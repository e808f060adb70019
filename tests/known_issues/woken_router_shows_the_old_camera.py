#!/usr/bin/python3
"""One router of a pair is paused while the other obeys a route. On waking it goes on with the old camera, until it has
heard of the route and the new camera has a keyframe.

--control pauses nothing.
"""
import signal
import time

from faultlib import Cluster, main, need, wait_for
from routerlib import route, start_pair


def check(control):
    cluster = Cluster().up()
    first, second = start_pair(cluster, ('here', 'here'))
    if not control:
        second.process.send_signal(signal.SIGSTOP)
    need(route(cluster, [first], 'program', 'goal') == 'program shows goal', 'the route failed')
    time.sleep(2.5)
    second.process.send_signal(signal.SIGCONT)
    answer = need(wait_for(lambda: route(cluster, [second]), 10, 0.01), 'the second router does not answer')
    return answer == 'program shows goal', f'the second router first says: {answer}'


main(check, tools=('ffmpeg',))
