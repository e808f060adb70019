# An output with another cluster's cursor silently got nothing

## Found by

A model that tested the guards.

## How it showed

`record` and `watch --cursor` were tried on a rehearsal cluster, and then run on the show's. In 40 s the recording grew by 0 bytes, and the live output called a healthy camera `late`. Status had no problem, and `check` passed.

## Cause

Rings and spools carry their cluster's identity, but cursors did not. The cursor's run was newer than the live one, so every frame counted as passed. Its era and time were also told to the nodes as used, which could push the show into a new era.

## Fix

A cursor ends with its cluster's identity, and a node's Welcome lists the clusters whose rings it has adopted. An output does nothing with a cursor until a node has owned it. If two nodes disown it, or the only one, `next` fails, `watch` and `record` exit with 2, and a gateway says Goodbye.

## Test

`CursorOriginTest`, which also covers a cursor from before `key rotate`.

## What was tried

Carrying on with the new cluster's frames would keep a show recorded, but instants could go back, and a mistake about the identity would skip saved frames. A refusal loses nothing.

At first only the nodes that had adopted a ring knew of its former cluster. A model that tested the fix replaced the disks in turn after `key rotate`, and the cluster refused its own cursor. Nodes now learn the list from each other (`SoDoesItOnceEveryDiskHasBeenReplaced`).

## Cost

A cursor has 8 more bytes. Those of earlier releases name no cluster, and are taken as before.
