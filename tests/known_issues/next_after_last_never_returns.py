#!/usr/bin/python3
"""When: Calls `fa_next` after `fa_last`.
Then: It waits out its timeout, or for ever. `fa_last` straight after a resume also has no time of day.

Three small faults of the library's first and last groups. Control: a subscriber in mid-stream shows none of them.

Likely cause, when it was found: 1. A complete output's first groups mark healthy cameras `late`
(CameraRelease::seal: `behind` is true of a track that has not yet reached its first frame). 2. `fa_last` straight
after a resume has `time_of_day_ns` 0 (src/apps/api/subscribe.cpp, `value_or` with no view yet). 3. `fa_next` after
`fa_last` waits out its whole timeout with no error, so with FA_FOREVER, or Python's `for`, it never returns
(Subscriber::next does not ask whether the output is closed).
"""
import time

from clientlib import Cameras, start_cluster, steady
from faultlib import main, need

import framealign


def check(control):
    start_cluster()
    Cameras(steady('a', genlocked=True), steady('b', genlocked=True)).wait_aligned()
    time.sleep(3)
    with framealign.Subscriber(['a', 'b'], complete=True) as output:
        groups = [need(output.next(5), 'no group came') for _ in range(120)]
        cursor = output.cursor()
    late = [name for group in groups[60 * control:] for name in group.late]
    with framealign.Subscriber(cursor=cursor, complete=True) as output:
        group = output.next(5) if control else output.last()
        began = time.monotonic()
        try:
            output.next(3)
        except framealign.Error:
            pass
        waited = time.monotonic() - began
    return (
        not late and group.time_of_day_ns > 0 and waited < 2,
        (
            f'healthy cameras marked late in a recorder: {late}; time_of_day_ns of the last group:'
            f' {group.time_of_day_ns}; next() after it waited {waited:.1f} s of 3'
        ),
    )


main(check, namespace=True)
