#!/usr/bin/python3
"""When: An agent crashes while ffmpeg writes to its named pipe.
Then: The encoder ends, and the camera never resumes.

After an agent's crash and restart, a show file's camera that is fed through its named pipe comes back.

The camera has no `from` and no `encoder`, and stock ffmpeg writes to its pipe. The agent is killed, and started
again after a second, as its unit does. Live frames must resume within 30 s. Control: the same ffmpeg sends to a
`from = "udp://..."`.

Likely cause, when it was found: only the agent and its `ingest` hold the pipe open (src/apps/show/supervisor.cpp),
and `ingest` is killed with the agent (src/apps/cli/reload.cpp). show.md does not say that such an encoder needs a
supervisor of its own.
"""
import time

from faultlib import free_port, kill, main, note, spawn, wait_for
from oplib import ENCODER, Show, limit


def check(control):
    show = Show().up(agent=False)
    udp = f'udp://127.0.0.1:{free_port()}'
    show.write_show(
        '[[camera]]\nname = "cam"\nmachine = "stage"\nfree_running = true\n' + f'from = "{udp}"\n' * control
    )
    stage = show.start_machine('stage')
    time.sleep(3)
    target = f'{udp}?pkt_size=1316' if control else show.path('stage.run', 'cameras', 'cam.ts')
    encoder = spawn(['ffmpeg', '-nostdin', '-y', *ENCODER.split()[1:-1], target])
    live = show.watch_live(['cam'], seconds=40)
    time.sleep(3)
    kill(stage)
    time.sleep(1)
    show.start_machine('stage')
    time.sleep(3)
    count = len(live.frames())
    wait_for(lambda: len(live.frames()) > count + 60, 27)
    fresh = len(live.frames()) - count
    note(f'status: {show.problems()}')
    state = 'runs' if encoder.poll() is None else f'has exited with {encoder.returncode}'
    return fresh > 60, f'{fresh} live frames came after the restart; the encoder {state}'


limit(120)
main(check, tools=('ffmpeg',), namespace=True)
