# An empty run's end overtook the next run across a jump

## Found by

The simulator's exploration, with seed 96019500.

## How it showed

A slow encoder restarted twice just after a jump of the time. A recorder called the new run's first five saved frames `late`, and lost the rest of their GOP.

## Cause

The first restart left a run with no frames, whose end was dated by the new era's clock. The next run's frames were captured before that era took over, and bore the old time. So the end came far later than they did, and the recorder went past them.

## Fix

An empty run's end keeps the earlier time, as a frame of that moment would. A recorder also leaves skips out when it trails an idle camera by 4.5 s.

## Test

`idle-camera-returns-across-a-jump.toml`.

## What was tried

We first blamed only the recorder, whose 4.5 s reached into the skipped time. Mending that changed nothing in this show.

## Cost

None.
