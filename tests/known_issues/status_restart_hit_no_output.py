#!/usr/bin/python3
"""When: An agent is killed, and is back 2 s later.
Then: Status says that this hit no output, though pictures froze.

It is also tried with 1 s and 0.3 s. Control: it is back after 8 s.

Likely cause: `restart_of` (src/apps/status/diagnosis.cpp) makes an event that concerns none of the machine's
cameras.
"""
import time

from faultlib import kill, main, need
from oplib import Show


def check(control):
    show = Show().up()
    _, cameras = show.generate(2, 0.2, '--genlocked')
    show.watch_live(cameras, '--name', 'switcher')
    time.sleep(3)
    began = show.status()['time_of_day_ms']
    for away in (8,) if control else (2, 1, 0.3):
        kill(show.agent)
        time.sleep(away)
        show.start_agent()
        time.sleep(16)
    events = [event for event in show.status()['events'] if event['began_ms'] > began - 2000]
    need(events, 'status has no event')
    return all(event['outputs_hit'] for event in events), str([(event['text'], event['hits']) for event in events])


main(check)
