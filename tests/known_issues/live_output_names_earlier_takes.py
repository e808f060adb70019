#!/usr/bin/python3
"""When one node dies, a live output sees nothing, and names no frame from long before it began.

Six cameras have had two takes of a second, and are in their third. A live `watch` begins 4 s into that one. Then one
node is killed. Control: no node is killed.
"""
import time

from faultlib import Cluster, exit_code, main, need, note


def check(control):
    show = Cluster().up()
    for _ in range(2):
        encoder, cameras = show.generate(6, 0.5, '--genlocked', '--duration-s', 1, '--buffer-ms', 20)
        need(exit_code(encoder, 30) == 0, 'a take was not saved')
    show.generate(6, 0.5, '--genlocked', '--buffer-ms', 20)
    time.sleep(5)
    live = show.watch_live(cameras)
    time.sleep(3)
    if not control:
        show.kill('c')
    time.sleep(15)
    need(len(live.frames()) > 5000, 'too few frames came')
    running = {(frame['camera'], frame['run']) for frame in live.frames()}
    gaps = [gap for group in live.groups() for gap in group['gaps'] if (gap['camera'], gap['run']) not in running]
    note(f'first gaps: {gaps[:2]}')
    return not gaps, (f"{len(gaps)} gaps {sorted({gap['reason'] for gap in gaps})} named takes that were over "
                      'seconds before the output began')


main(check, namespace=True)
