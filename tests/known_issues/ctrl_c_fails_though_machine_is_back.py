#!/usr/bin/python3
"""When: `record` gets Ctrl-C while its machine is cut off, and the link returns 10.7 s later, inside the 15 s.
Then: It exits with 2 after 15 s, and says that a machine is silent.

Control: the link returns after 7 s.

Cause: GiveUpPolicy::has_passed_silent_machine_ is never cleared, so Recorder::has_all() stays false.
"""
import signal
import time

from faultlib import Cluster, exit_code, main
from oplib import files_of, gap_rows, pictures_in
from storelib import capture_machine


def check(control):
    network = capture_machine()
    show = Cluster(network=network).up()
    show.test_picture('stage')
    show.watch_live(['stage']).stop()
    record = show.start('record', 'stage', '--to', show.path('iso'))
    time.sleep(5)
    network.cut('capture', 'here')
    time.sleep(4)
    record.send_signal(signal.SIGINT)
    time.sleep(7 if control else 10.7)
    network.heal('capture', 'here')
    code = exit_code(record, 20)
    pictures, gaps = len(pictures_in(*files_of(show.path('iso'), 'stage'))), len(gap_rows(show.path('iso')))
    return code == 0, f'`record` exited with {code}, and wrote {pictures} of about 560 pictures and {gaps} gaps'


main(check, tools=('ffmpeg',), namespace=True)
