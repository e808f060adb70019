#!/usr/bin/python3
"""When: An encoder drops 2.8 s of pictures.
Then: Status has no event for it.

Control: it drops 6 s.

Likely cause: a camera is offline only after 3 s, and frames that were never sent make no gap.
"""
import time

from clientlib import Cameras, start_cluster, steady
from faultlib import main, need


def check(control):
    show = start_cluster()
    dropped = set()
    cameras = Cameras(steady('stage', genlocked=True, keep=lambda number: number not in dropped)).wait_aligned()
    show.watch_live(['stage'], '--name', 'switcher')
    time.sleep(3)
    began, first = show.status()['time_of_day_ms'], cameras.sent['stage'][-1].seq + 120
    dropped.update(range(first, first + (360 if control else 168)))
    time.sleep(15)
    times = [stamp.captured for stamp in cameras.sent['stage']]
    need(max(later - earlier for earlier, later in zip(times, times[1:])) > 2.7e9, 'nothing was dropped')
    events = [event['text'] for event in show.status()['events'] if event['began_ms'] > began]
    return bool(events), f'the events: {events}'


main(check)
