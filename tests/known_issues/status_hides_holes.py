#!/usr/bin/python3
"""When: A recording has holes.
Then: The status page shows its output green, with no frames in gaps.

An encoder is away for 6 s. Control: it is not, and the page must show nothing.

Likely cause: src/apps/status/page/page.js never draws `holes`.
"""
import time

from faultlib import kill, main, need, wait_for
from oplib import Show
from pagelib import TOOLS, browse, status_url, texts


def check(control):
    show = Show().up()
    encoder = show.test_picture('stage')
    show.watch_live(['stage']).stop()
    show.start('record', 'stage', '--to', 'take', '--name', 'iso')
    time.sleep(5)
    if not control:
        kill(encoder)
        time.sleep(6)
        show.test_picture('stage')

    def holes():
        return sum(hole['frames'] for output in show.status()['outputs'] for hole in output['holes'])
    need(bool(wait_for(holes, 10 if control else 25, 1)) != control, f'the recording has {holes()} frames in holes')
    browser = browse(status_url(show, 'a'))
    row = need(wait_for(lambda: texts(browser, '#outputs tr:has(button[value=iso])'), 10), 'the page has no row')[0]
    green = bool(texts(browser, '#outputs tr.good:has(button[value=iso])'))
    return green == control, f'{holes()} frames are in holes; the row is {"green" if green else "marked"}: {row}'


main(check, tools=TOOLS, seconds=120)
