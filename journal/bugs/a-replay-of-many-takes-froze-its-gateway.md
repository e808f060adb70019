# A replay of many takes froze its gateway

## Problem

One plain client replayed 240 cameras with 33 takes each. A live client of the same gateway got 321 of its 1,440 frames meanwhile.

## Cause

From reading, we blamed the replay's cursor of 1 MB, which the gateway built for up to 64 groups in a row. So a complete client now lets the loop turn after each millisecond of groups.
With that alone the replay got 41 frames in 12 s, where it had got 18,000. A profile put 85% of the gateway in `follow_vanished`, which counted all 8,000 runs for each of them at every look, though none had vanished. Each turn had such a look.

## Fix

It counts only for a run that has vanished. With both changes the live client got all 1,440 frames, and the replay 19,919. The second was not tried alone. Each figure is one run on three cores.
