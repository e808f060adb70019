# A camera that was added again lost its place

## Found by

A real show with rapid blackouts, and `sim --explore`, seed 81000815.

## How it showed

In the first, 74 saved frames were neither given nor named. In the second, a gap named frames that had been given, and ran to seq 107,892,013,336.

## Cause

A dropped camera's open run is put aside, and a later subscription begins it afresh. Two things took such a run for something else.

- The search for runs whose machine has missed a jump left out every run that the output remembered, and not only the finished ones. A store usually moves the query's start by itself. Here it did not, probably since the jump was measured together with the next.
- The cursor's place for live outputs took the run's new position, which was behind what had been given, and its time, which was zero.

## Fix

The search leaves out only finished runs. That place is never behind what was given or named, and is dated by the subscription until a frame dates it.

## Test

The two cases of `AddedAgain`, and `camera-is-added-again-as-all-disks-are-lost.toml`. A test with real agents passed without the first fix, since the store had moved the start.

## Cost

Five lines.
