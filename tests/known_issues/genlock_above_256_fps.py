#!/usr/bin/python3
"""When: Declares a camera of over 256 fps genlocked with a slower one.
Then: Their exposures can split for the whole show.

Declared genlocked exposures must leave in one group, also from a super-slow-motion camera.

Cameras of 60, 360, 300 and 420 fps (RATES) on one house signal, on two machines whose clocks drift. Nothing fails.
Each fast camera alone fails at about every second start. Control: the fast ones at half those rates.

Likely cause, when it was found: families share instants only down to level 2 (`kFinestSharedLevel`,
src/time/beat/sharing.h; sharing.cpp), so only every second tick of a 360 fps camera can join a 60 fps one. Nothing
puts that half on the house's exposures: the beat's origin is whichever of the camera's frames was sampled
(src/time/beat/schedule.cpp). On the other half, each family keeps its own fitted tick, some microseconds from the
other's, and that makes two groups.
"""
import os

import faultlib
from faultlib import need
from timerig import Show, audit


def check(control):
    rates = ('60,180,150,210' if control else os.environ.get('RATES', '60,360,300,420')).split(',')
    show = Show('m1', 'm2', ppm=dict(a=100, b=-100, c=50, m1=-150, m2=150))
    show.node()
    show.wait_conductor()
    show.agent('m1', 'm2')
    names = [f'camera-{index}' for index in range(len(rates))]
    for index, (name, fps) in enumerate(zip(names, rates)):
        show.cameras(
            ('m1', 'm2')[index % 2], dict(name=name, fps=fps, genlocked=True, ppm=30), label=f'cameras-{index}'
        )
    show.until(20)
    show.output('here', 'live', names)
    show.until(45)
    show.stop('live')
    figures, found = audit(show, 'live', True, names, 20)
    slowest = sum(frame.camera == names[0] for group in show.groups('live') for frame in group.frames)
    need(slowest > 1000, 'the cameras were not live')
    return 'split' not in found, f"{len(found.get('split', ()))} of about {slowest} shared exposures left in two groups"


faultlib.main(check, tools=['cc'], namespace=True)
