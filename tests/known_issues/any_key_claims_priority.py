#!/usr/bin/python3
"""When: Gives an output a high `--priority`, with a guest's key.
Then: It is granted, so on a full link that output goes before the switchers.

Control: it asks for none.

Cause: a key does not say what priority it allows.
"""
from faultlib import main, need, wait_for
from oplib import Show


def check(control):
    show = Show().up()
    _, cameras = show.generate(1, 0.2)
    show.watch_live(cameras, '--name', 'switcher')
    key = show.issue_key('guest', 'output')
    guest = show.watch(cameras, '--name', 'guest', '--key', key, *['--priority', 100] * (not control))

    def priorities():
        return {output['name']: output['priority'] for output in show.status()['outputs']}
    need(wait_for(lambda: len(priorities()) == 2 or guest.process.poll(), 15), 'the outputs are not listed')
    return priorities().get('guest', 0) <= priorities()['switcher'], f'the priorities are {priorities()}'


main(check)
