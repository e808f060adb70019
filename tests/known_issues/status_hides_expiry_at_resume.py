#!/usr/bin/python3
"""A recorder that comes back too late loses thousands of frames, and status shows no problem and no event for it.

The recorder is stopped for longer than the history, and resumes from its cursor. It is given `expired` gaps at once.
No line and no event says so. Its counter in /metrics is born with that value, so the increase() of the alert
OutputLosingFrames stays at 0 too, if it was away for over the rule's minute (as Prometheus 2.42 showed).

Likely cause: Tracker::hear() counts only gaps that were added since an earlier report of the same process, and these
are in its first. In the control the recorder is paused for as long, so that it is the same process.
"""
import signal
import time

import faultlib
from faultlib import need, note, wait_for
from oplib import Show


def expired(recorder):
    gaps = [gap for group in recorder.groups() for gap in group['gaps'] if gap['reason'] == 'expired']
    return sum(gap['last_seq'] - gap['first_seq'] + 1 for gap in gaps if gap['last_seq'] is not None)


def check(control):
    show = Show().up()
    _, cameras = show.generate(2, 60)
    words = ('--complete', '--cursor', 'cursor', '--name', 'iso')
    recorder = show.watch_live(cameras, *words)
    time.sleep(3)
    if control:
        recorder.process.send_signal(signal.SIGSTOP)
    else:
        recorder.stop()
    time.sleep(45)
    if control:
        recorder.process.send_signal(signal.SIGCONT)
    else:
        recorder = show.watch([], *words)
    need(wait_for(lambda: expired(recorder) > 1000, 10), 'nothing expired')
    time.sleep(8)
    events = show.status()['events']
    note(f"events: {[(event['text'], event['hits']) for event in events]}")
    told = sum(hit['frames'] for event in events for hit in event['hits'] if hit['output'] == 'iso')
    return told > expired(recorder) / 2, f'{expired(recorder)} frames expired, and the events tell of {told}'


faultlib.main(check)
