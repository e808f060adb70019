#!/usr/bin/python3
"""When: Sends `generate` SIGTERM.
Then: Status calls its cameras offline, and not stopped.

Control: it ends by its --duration-s.

Likely cause: `generate` does not close its cameras on a signal.
"""
from faultlib import exit_code, main, need, wait_for
from oplib import Show


def check(control):
    show = Show().up()
    process, _ = show.generate(2, 0.2, '--genlocked', *['--duration-s', 8] * control)

    def states():
        return [camera['state'] for camera in show.status()['cameras']]
    need(wait_for(lambda: states() == ['on_air'] * 2, 30), 'the cameras are not on air')
    if not control:
        process.terminate()
    need(exit_code(process, 30) is not None, '`generate` did not end')
    return wait_for(lambda: states() == ['stopped'] * 2, 8), f'the cameras are {states()}'


main(check)
