#!/usr/bin/python3
"""When: Restarts a node during an incident.
Then: Its status page counts about half of the frames that the others' do.

Control: no node restarts.

Likely cause: a restarted node counts an incident's frames only from its own start (src/apps/status/survey.cpp,
history.cpp).
"""
import json
import time
import urllib.request

from faultlib import NODES, exit_code, main, need, wait_for
from oplib import Show
from pagelib import status_url


def frames_hit(show, node):
    with urllib.request.urlopen(status_url(show, node) + 'status.json', timeout=5) as answer:
        return max((hit['frames'] for event in json.load(answer)['events'] for hit in event['hits']), default=0)


def check(control):
    show = Show().up()
    _, steady = show.generate(1, 0.2, '--genlocked')
    slow, _ = show.generate(1, 0.2, '--genlocked', '--buffer-ms', 1800, '--duration-s', 24, prefix='slow')
    show.watch([*steady, 'slow-0'], '--name', 'switcher')
    need(wait_for(lambda: frames_hit(show, 'c') > 600, 40), 'the late camera made no event')
    if not control:
        show.restart('c')
        show.wait_ready('c')
    need(exit_code(slow, 40) == 0, 'the late camera did not end')
    time.sleep(8)
    counts = {node: frames_hit(show, node) for node in NODES}
    return min(counts.values()) > 0.9 * max(counts.values()), f'the frames that each node says it cost: {counts}'


main(check, seconds=120)
