#!/usr/bin/python3
"""A machine's camera is retired with `off = true`, and its agent is stopped on purpose with nothing left to save. The
nodes have its goodbye. On the next day, after a restart of the cluster, `finish` says that the show file expects that
machine, and never says safe, while status shows no problem. An admin's `--without` holds only for that one command.

docs/show.md: "`off = true` retires it". docs/running.md: "With an admin's key, that closes the machine or the recording
for good". The same page now says to delete the block, which a camera in braces, such as "player-{01..59}", has not.
Likely cause: the machine of every camera that is off is in the roll (make_plan) and in `--show`, and nothing
remembers that it has stopped cleanly since, or was given up (machines_that_have_not_run, judge_stopped_machines).

--control deletes the camera's block instead.
"""
import signal
import time

from faultlib import main, need, note, wait_for
from oplib import Show, camera_block, files_of, record_block, stop_all

OVER = '[[camera]]\nname = "*"\noff = true\n'


def check(control):
    show = Show()
    wide, side = camera_block('wide', 'stage'), camera_block('side', 'booth')
    cameras = wide if control else wide + side + '[[camera]]\nname = "side"\noff = true\n\n'

    def reload(text, *runners):
        show.write_show(text)
        for runner in runners:
            runner.send_signal(signal.SIGHUP)
        time.sleep(3)

    show.write_show(wide + side + record_block(['*'], 'first'))
    show.up(agent=False)
    stage, booth, gateway = show.start_machine('stage'), show.start_machine('booth'), show.start_gateway()
    need(wait_for(lambda: files_of(show.path('first'), 'side'), 40), 'the recording did not begin')
    reload(cameras + record_block(['*'], 'first'), stage, booth, gateway)
    need(stop_all([booth]) == [0], 'the retired machine did not stop')
    reload(cameras + record_block(['*'], 'first') + OVER, stage, gateway)
    need(show.tell('finish', '--timeout', 20, seconds=40)[0] == 0, 'the first day did not end well')
    stop_all([stage, gateway])
    stop_all(show.nodes.values())

    show.write_show(cameras + record_block(['*'], 'second'))
    show.up(agent=False)
    stage, gateway = show.start_machine('stage'), show.start_gateway()
    need(wait_for(lambda: files_of(show.path('second'), 'wide'), 40), 'the second recording did not begin')
    time.sleep(5)
    note(f'problems: {show.problems()}')
    need(stop_all([stage]) == [0], 'the agent did not stop')
    first, _ = show.tell('finish', '--timeout', 10)
    need(show.tell('finish', '--timeout', 10, '--without', 'booth')[0] == 0, 'something else is awaited')
    again, _ = show.tell('finish', '--timeout', 10)
    return first == again == 0, f'on the second day finish gave {first}, and {again} once the machine was given up'


main(check, tools=('ffmpeg',), seconds=200)
