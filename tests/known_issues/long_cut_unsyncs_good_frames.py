#!/usr/bin/python3
"""When: A capture machine is cut off for over 75 s.
Then: The rest of the cut is saved, but a recorder gets `unsynced` gaps for it unless it keeps unaligned frames.

This runs in the simulator, whose checker allows it. Control: a cut of 60 s.

Likely cause: a clock coasts for 75 s, and is not timed afterwards from the fixes on both sides.
"""
from faultlib import main, need
from oplib import Show

SCENARIO = """
duration_s = 120
cluster = {history_s = 120}
machines = [{count = 2, cameras = 2, mbps = 2}]
outputs = [{mode = "complete"}]
events = [{at_s = 5, do = "partition", target = "machine:0", for_s = %d}]
"""


def check(control):
    show = Show()
    with open(show.path('cut.toml'), 'w') as file:
        file.write(SCENARIO % (60 if control else 80))
    verdict = show.run('sim', 'cut.toml', seconds=80)[1]
    gaps = need(verdict.partition('frames in gaps: ')[2], 'the simulator gave no verdict').splitlines()[0]
    return gaps == 'none', f'frames in gaps: {gaps}'


main(check)
