#!/usr/bin/python3
"""When: Searches the status page for one of many cameras that froze.
Then: Its event is not found.

Control: it is the only camera.

Likely cause: src/apps/status/page/page.js searches an event's text, which names only a few of its cameras.
"""
import signal
import time

from faultlib import main, need, wait_for
from oplib import Show
from pagelib import TOOLS, browse, status_url, texts


def check(control):
    show = Show().up()
    encoder, cameras = show.generate(1 if control else 20, 0.1, '--genlocked')
    show.watch_live(cameras, '--name', 'switcher')
    browser = browse(status_url(show, 'a'))
    began = show.status()['time_of_day_ms']
    encoder.send_signal(signal.SIGSTOP)
    need(wait_for(lambda: any(event['began_ms'] > began - 2000 for event in show.status()['events']), 20), 'no event')
    time.sleep(4)
    search, missed = browser.find_element('id', 'search'), []
    for camera in cameras:
        search.clear()
        search.send_keys(camera)
        if not texts(browser, '#events td'):
            missed.append(camera)
    return not missed, f'a search finds no event for {len(missed)} of {len(cameras)} frozen cameras'


main(check, tools=TOOLS)
