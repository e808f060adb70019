#!/usr/bin/python3
"""When: An agent crashes, a spare takes its camera, and `record` gets Ctrl-C 16 s later.
Then: It exits with 2, and the file has none of the spare's pictures.

Control: the first agent is stopped with SIGTERM.
"""
import signal
import time

from faultlib import Cluster, exit_code, kill, main
from oplib import files_of, pictures_in
from storelib import capture_machine


def check(control):
    show = Cluster(network=capture_machine()).up(agent=False)
    agent = show.start('agent', '--name', 'capture', '--data', show.path('first'), on='capture')
    time.sleep(1)
    encoder = show.test_picture('stage')
    show.watch_live(['stage']).stop()
    record = show.start('record', 'stage', '--to', show.path('iso'))
    time.sleep(5)
    agent.terminate() if control else agent.kill()
    exit_code(agent, 10)
    kill(agent, encoder)
    time.sleep(1)
    show.start('agent', '--name', 'spare', '--data', show.path('spare'))
    time.sleep(1)
    show.test_picture('stage')
    time.sleep(16)
    record.send_signal(signal.SIGINT)
    code = exit_code(record, 25)
    pictures = len(pictures_in(*files_of(show.path('iso'), 'stage')))
    return code == 0, f'`record` exited with {code}, and wrote {pictures} of about 1,280 pictures'


main(check, tools=('ffmpeg',), namespace=True, seconds=110)
