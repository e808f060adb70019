#!/usr/bin/python3
"""Three nodes are added, and the three seats are drained, one after another, to get new disks. They are then started
again, empty, with the settings that everything still has. Nothing is cut off, but they elect a second conductor, and
the two clusters never meet. All six nodes say ready. An agent that restarts saves to the new cluster, a running
complete output gets none of that, and `finish` says safe (P18, P146). docs/assumptions.md and the known issues allow a
second conductor only "while they are cut off from nodes that have inherited seats".

Likely cause: nodes stop calling a seat of their settings once it has left (src/cluster/conductor/conductor.cpp,
peers.cpp), and an empty node calls only the seats of its settings.

--control leaves the third seat alone.
"""
import json
import time

from faultlib import exit_code, free_port, main, need, note, wait_for
from oplib import Show, stop_all


def check(control):
    show = Show().up()
    generator, cameras = show.generate(2, 0.2)
    for name in 'def':
        show.address[name] = f'127.0.0.1:{free_port()}'
        show.start_node(name, '--listen', show.address[name])
    show.wait_ready(*'def')
    recorder = show.watch_live(cameras, '--complete', '--name', 'iso')
    emptied = 'ab' if control else 'abc'
    for name in emptied:
        need(show.run('drain', name, '--nodes', show.address['d'], seconds=40)[0] == 0, 'a drain failed')
        need(exit_code(show.nodes[name], 10) == 0, 'a drained node did not end')
    show.lose_disk(*emptied)
    for name in emptied:
        time.sleep(3)
        show.start_node(name)
    show.wait_ready(*'abcdef')
    time.sleep(10)
    views = [json.loads(show.run('status', '--json', '--nodes', show.address[name])[1]) for name in 'ad']
    conductors = sorted({view['conductor'] for view in views})
    note(f'the conductors: {conductors}')

    stop_all([generator])
    stop_all([show.agent])
    earlier = {frame['run'] for frame in recorder.frames()}
    show.start_agent()
    time.sleep(3)
    need(show.generate(2, 0.2, '--duration-s', 5)[0].wait(30) == 0, 'the second take was not saved')

    def second_take():
        return sum(frame['run'] not in earlier for frame in recorder.frames())

    wait_for(lambda: second_take() >= 600, 12)
    code, _ = show.tell('finish', '--timeout', 10)
    figure = f'{len(conductors)} conductors; the output has {second_take()} of 600 saved frames; finish gave {code}'
    return len(conductors) == 1 and second_take() > 500, figure


main(check, seconds=150)
