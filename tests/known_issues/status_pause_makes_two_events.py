#!/usr/bin/python3
"""When: An agent is paused for 7 s.
Then: Status lists two events, one with a false length.

Control: no pause, and so no event.

Likely cause: src/apps/status/camera_book.cpp takes the backlog after the pause for a fault of its own.
"""
import signal
import time

from faultlib import main
from oplib import Show


def check(control):
    show = Show().up()
    _, cameras = show.generate(4, 0.5, '--genlocked')
    show.watch_live(cameras, '--name', 'switcher')
    time.sleep(3)
    began = show.status()['time_of_day_ms']
    if not control:
        show.agent.send_signal(signal.SIGSTOP)
        time.sleep(7)
        show.agent.send_signal(signal.SIGCONT)
    time.sleep(15)
    events = [(event['text'], event['length_ms']) for event in show.status()['events']
              if event['began_ms'] + event['length_ms'] > began]
    return len(events) == (0 if control else 1), f'the events: {events}'


main(check)
