#!/usr/bin/python3
"""A router's `listen` port is changed by a reload, which restarts it. Its destination goes back to its first camera.

--control restarts it by changing `delay_ms`.
"""
import signal
import time

from faultlib import free_port, main, need
from oplib import Show, camera_block


def check(control):
    show = Show()

    def write(at, more=''):
        show.write_show(camera_block('cam-{1..2}', 'stage') + '[[output]]\nname = "switchers"\nmachine = "truck"\n'
                        f'run = "router"\nlisten = "{at}"\ndestination = {{ program = "cam-1" }}\n{more}')

    write(at := f'127.0.0.1:{free_port()}')
    show.up(agent=False)
    gateway = show.start_gateway()
    show.start_machine('stage')
    show.watch_live(['cam-1', 'cam-2']).stop()
    need(show.tell('route', 'program', 'cam-2', '--at', at)[0] == 0, 'the route was refused')
    write(at, 'delay_ms = 1000\n') if control else write(at := f'127.0.0.1:{free_port()}')
    gateway.send_signal(signal.SIGHUP)
    time.sleep(8)
    code, routes = show.tell('route', '--at', at)
    need(code == 0, 'the router does not answer')
    return 'cam-2' in routes, f'after the restart: {routes.strip()}'


main(check, tools=('ffmpeg',), namespace=True)
