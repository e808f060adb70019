# Ctrl-C in Python swallowed a group

## Found by

A model that tested the clients.

## How it showed

A recorder caught `KeyboardInterrupt`, saved `cursor()`, and later went on from it. In 4 to 8 of 20 stops, one group was neither given nor named.

## Cause

The signal came while the thread slept in `fa_next()`, which went on until it had a group and had moved its cursor. Python raised as soon as the call returned, and the group was thrown away.

## Fix

The library writes its answer into the subscriber, not into a local variable. A group stays there until the statement that returns it, with no call in between. While one is held, `cursor()` gives the place before it, `next()` gives it first, and `last()` includes it.

## Test

`test_ctrl_c_loses_no_group_whichever_way_the_program_goes_on`, in `tests/operations/test_python_signals.py`. It raises from a trace function, so it needs no luck.

## What was tried

Blocking signals around the call does not help, since Python runs a handler on the main thread whichever thread took the signal. Waiting in one call and taking in another only narrows the window, and a recorder that is catching up spends most of its time in what is left.

## Cost

The package takes a cursor before each call, which is one more encoding of it for each group. A model that tested the fix measured about 40% more CPU for a subscriber of 2,400 names, and gaps at 6,000.
