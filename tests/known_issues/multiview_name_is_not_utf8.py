#!/usr/bin/python3
"""When: Gives a camera a name that is not UTF-8.
Then: It never plays on the multiview, and a long one blanks the whole wall.

`ingest` may refuse the name instead. Control: the name is UTF-8.

Likely cause: src/apps/multiview/records.cpp replaces the bad bytes, so the page asks for another name.
"""
import os

from faultlib import main, need, wait_for
from oplib import Show
from pagelib import TOOLS, Wall


def check(control):
    show = Show().up()
    show.test_picture('a')
    encoder = show.test_picture('café' if control else os.fsdecode(b'caf\xe9'))
    wall = Wall(show).wait('live', 'a')
    if encoder.poll() is not None:
        return not control, 'the name was refused'
    need(wait_for(lambda: [camera['state'] for camera in show.status()['cameras']] == ['on_air'] * 2, 20),
         'the cameras are not on air')

    def states():
        return [tile['state'] for tile in wall.look()['tiles'] if tile['name']]
    return wait_for(lambda: states() == ['locked'] * 2, 10), f'the tiles are {states()}'


main(check, tools=TOOLS)
