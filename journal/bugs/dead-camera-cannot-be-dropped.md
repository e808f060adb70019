# A recorder could not drop a dead machine's camera

## Found by

Models that tested the core and the clients.

## How it showed

A recorder or replay waited for a dead machine. `drop_camera`, its one way out, had no effect: no `dropped` and no frame of any other camera came for over 400 s.

## Cause

A drop takes effect in the next group, and the next group waited for that very camera.

## Fix

A camera whose drop is wanted no longer holds the watermark, and asks for a group 1 ns on. Inside a bundle it first releases the references that its B-frames need, which are in hand already.

## Test

`CompleteOutput.DropsTheCameraOfADeadMachine`.

## What was tried

Asking for the group at once in every case would never end inside a bundle, since such a group cannot close the window. Nor can the bundle simply be waited for: if its other frames are gaps,
no release asks for a group. So that case asks for one just past them.

## Cost

A drop at a complete output makes one more group, with no frames.
