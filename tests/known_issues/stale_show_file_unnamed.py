#!/usr/bin/python3
"""When: Changes a URL's path in the show file, and misses one machine.
Then: Status does not name it, and the old source stays on air.

Status names a machine that still runs an old show file, in which its camera reads another path of the same address.

The camera reads channel 1 of an encoder that serves several. The engineer corrects that to channel 2, and installs
the file on the output machine, but the capture machine is missed. Control: the correction is to the port instead.

Likely cause, when it was found: a part's digest is made of `without_secrets(word)` (src/apps/show/plan.cpp), which
drops everything after a URL's host and port. It holds for `from` and `to` as well as for URLs in `encoder`.
"""
import signal
import subprocess
import sys
import time

from faultlib import FFMPEG, free_port, main, need, spawn, wait_for
from oplib import Show, record_block


def show_file(url):
    encoder = (
        'ffmpeg -v warning -re -i ' + url + ' -c copy -f mpegts -muxdelay 0 -omit_video_pes_length 0 -flush_packets 1 -'
    )
    return (
        '[[camera]]\nname = "crane"\nmachine = "stage"\nfree_running = true\ndeclared_delay_ms = 50\n'
        f'encoder = "{encoder}"\n\n'
        + record_block(['crane'], 'iso')
    )


def install(show, machine, text):
    with open(show.path(f'{machine}.toml'), 'w') as file:
        file.write(text)


def check(control):
    show = Show().up(agent=False)
    subprocess.run(
        [
            *FFMPEG,
            '-f',
            'lavfi',
            '-i',
            'testsrc2=s=128x72:r=30:d=90',
            '-c:v',
            'libx264',
            '-preset',
            'ultrafast',
            '-tune',
            'zerolatency',
            '-g',
            '30',
            show.path('channel-1.ts'),
        ],
        check=True,
    )
    port = free_port()
    spawn([sys.executable, '-m', 'http.server', '--bind', '127.0.0.1', '--directory', show.folder, port])
    old = show_file(f'http://127.0.0.1:{port}/channel-1.ts')
    install(show, 'stage', old)
    install(show, 'truck', old)
    show.start_machine('stage', '--show', 'stage.toml')
    gateway = show.start('gateway', '--name', 'truck', '--show', 'truck.toml')
    need(wait_for(lambda: show.run('check')[0] == 0, 45), '`check` never passed')
    install(
        show,
        'truck',
        show_file(f'http://127.0.0.1:{port + 1}/channel-1.ts' if control else f'http://127.0.0.1:{port}/channel-2.ts'),
    )
    gateway.send_signal(signal.SIGHUP)
    time.sleep(8)
    named = [text for text in show.problems() if 'stage' in text]
    code = show.run('check')[0]
    return bool(named), f'status says of the machine with the old file: {named}; `check` exited with {code}'


main(check, tools=('ffmpeg',))
