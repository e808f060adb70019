#!/usr/bin/python3
"""Every node's cable drops out for 250 ms at a time, so an agent saves some frames at nodes far down its camera's
ranking. A live output has asked only the first three. They answer promptly without those frames, which it calls `late`.
It is a simulation. Such cables also cost timely frames, so only that one finding counts here.

--control has three nodes, so the output has asked them all.
"""
import subprocess
import tempfile

from faultlib import PROGRAM, main, need

SHOW = '''
duration_s = 12
timely_ms = 75
[cluster]
nodes = {nodes}
racks = 3
rtt_ms = 2
loss = 0.2
loss_burst_ms = 250
[[machines]]
count = 4
cameras = 4
mbps = 0.3
phase = "free"
declared = "free"
buffer_ms = [10, 20]
rtt_ms = 1
[[outputs]]
delay_ms = 400
rtt_ms = 2
'''
SEEDS = range(1, 61)


def check(control):
    with tempfile.NamedTemporaryFile('w', suffix='.toml') as show:
        show.write(SHOW.format(nodes=3 if control else 6))
        show.flush()
        for seed in SEEDS:
            verdict = subprocess.run([PROGRAM, 'sim', show.name, '--seed', str(seed)], capture_output=True, text=True)
            need('frames saved' in verdict.stdout, f'no verdict: {verdict.stderr}')
            for line in verdict.stdout.splitlines():
                if 'got a gap (late), but it was saved well before' in line:
                    return False, f'seed {seed}: {line.strip()}'
    return True, 'no frame that was saved in time was called late'


main(check)
