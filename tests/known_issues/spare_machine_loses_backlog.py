#!/usr/bin/python3
"""When: Moves a cut-off machine's camera to a spare.
Then: The running recording lacks the first machine's spooled frames, which are saved later.

A recording gets the frames of a machine that failed, though its camera was moved to a spare meanwhile.

The machine `stage` is cut off for 12 s and then loses power, with those seconds in its spool. The show file gives
its camera to `spare`. 15 s later `stage` is back, and saves its spool. Control: the camera is not moved.

Likely cause, when it was found: a recorder takes a later tenure for the end of the old one's run. It goes by the
word of the camera's present agent, which rules out the earlier tenure's frames
(src/playout/barrier/give_up_policy.cpp, `agent_will_not_send`), and names the rest of the run `source_ended`
(camera_release_gaps.cpp). It forgets that the old agent was silent with frames owed, and `keep_unaligned` does not
ask for them later.
"""
import signal
import time

import faultlib
from faultlib import kill, main, need, note, wait_for
from oplib import ENCODER, Show, camera_block, files_of, gap_rows, limit, pictures_in, record_block, reference, stop_all

NOISY = ENCODER.replace('r=30,', 'r=30,noise=alls=20:allf=t:all_seed=$$,')  # no two pictures are alike


def check(control):
    network = faultlib.Network('a', 'b', 'c', 'stage', 'spare')
    show = Show(network=network)
    for name in 'abc':
        show.start_node(name)
    need(wait_for(lambda: show.status().get('conductor'), 20), 'no conductor')

    def put_camera_on(machine):
        show.write_show(camera_block('crane', machine).replace(ENCODER, NOISY) + record_block(['crane'], 'iso'))

    def start(name):
        return show.start('agent', '--name', name, '--socket', show.path(f'{name}.run', 'agent.sock'),
                          '--data', show.path(f'{name}.data'), on=name, log=f'agent-{name}')

    put_camera_on('stage')
    stage, spare, gateway = start('stage'), start('spare'), show.start_gateway()
    need(wait_for(lambda: files_of(show.path('iso'), 'crane'), 40), 'nothing was recorded')
    for name in 'abc':
        network.cut('stage', name)
    time.sleep(12)
    kill(stage)
    time.sleep(3)
    for name in 'abc':
        network.heal('stage', name)
    if not control:
        put_camera_on('spare')
        for process in (spare, gateway):
            process.send_signal(signal.SIGHUP)
    time.sleep(15)
    stage = start('stage')
    time.sleep(15)
    need(stop_all([stage, spare]) == [0, 0], 'an agent did not save everything')
    code, _ = show.tell('finish', '--timeout', 30, seconds=45)
    stop_all([gateway])
    got, whole = pictures_in(*files_of(show.path('iso'), 'crane')), reference(show, 'crane', 200)
    need(got and got[0] in whole, 'the reference is short')
    lost = set(whole[whole.index(got[0]):]) - set(got)
    note(f"gaps.csv: {[row for row in gap_rows(show.path('iso')) if ',no,' in row][:4]}")
    return not lost, f'the recording lacks {len(lost)} of {len(whole)} saved pictures; `finish` exited with {code}'


limit(200)
main(check, tools=('ffmpeg',), namespace=True)
