#!/usr/bin/python3
"""A running recording is moved to another machine, and the old machine is reloaded and then stopped. The operator
corrects the new `to` before the new machine first reads the file. The recording runs well there. But the old gateway
has registered a hold for the `to` that never ran, and no gateway knows of that any more. The nodes keep the whole later
show for it, and `finish` waits until it is given up.

docs/show.md: "Its heirs are the recordings that have its name or any of its cameras, and each new one gets its share."
Likely cause: ShowHolds::hand_over registers an open-ended hold for a new heir elsewhere, and only a gateway
that has read that very file withdraws it (follow_moves).

--control leaves the new `to` as it was.
"""
import signal
import time

from faultlib import main, need, note, wait_for
from oplib import Show, camera_block, files_of, record_block, stop_all


def check(control):
    show = Show()
    camera = camera_block('wide', 'capture')
    show.write_show(camera + record_block(['wide'], 'first'))
    show.up()
    truck = show.start_gateway()
    need(wait_for(lambda: files_of(show.path('first'), 'wide'), 40), 'the recording did not begin')
    show.write_show(camera + record_block(['wide'], 'second' if control else 'secnod', machine='van'))
    truck.send_signal(signal.SIGHUP)
    time.sleep(8)
    stop_all([truck])
    moved = camera + record_block(['wide'], 'second', machine='van')
    show.write_show(moved)
    van = show.start('gateway', '--name', 'van', '--listen', 'unix:' + show.path('van'))
    show.agent.send_signal(signal.SIGHUP)
    need(wait_for(lambda: files_of(show.path('second'), 'wide'), 30), 'the recording did not begin on van')
    time.sleep(20)
    note(f'problems: {show.problems()}')
    holds = show.status().get('holds')
    note(f'holds: {holds}')
    show.write_show(moved + '[[camera]]\nname = "*"\noff = true\n')
    for runner in (show.agent, van):
        runner.send_signal(signal.SIGHUP)
    code, _ = show.tell('finish', '--timeout', 20, '--show', 'show.toml', seconds=40)
    return code == 0, f'finish gave {code}'


main(check, tools=('ffmpeg',), seconds=170)
