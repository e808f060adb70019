"""Prints the groups of the cameras named on the command line."""
import sys

import framealign

with framealign.Subscriber(sys.argv[1:]) as subscriber:
    for group in subscriber:
        for frame in group.frames:
            print(f"group {group.number}: {frame.camera} has {len(frame.data)} bytes", flush=True)
        for gap in group.gaps:
            print(f"gap: {gap.camera}, {gap.reason}", flush=True)
