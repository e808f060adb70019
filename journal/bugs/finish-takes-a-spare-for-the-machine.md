# `finish` took a spare for the machine whose name it had

## Found by

A model that tested the operator's tools.

## How it showed

The machine `stage` was cut off and went on capturing. A spare was started as `stage`, so that the show file fitted it. `finish` exited with 0, while the first machine held 1,442 frames that were on no node.

## Cause

Any later process of the same name replaced a silent one. That is right for the page, but only an agent on the same machine has the old one's spool.

## Fix

A successor at another address clears the problem, and `finish` goes on waiting until one runs at the old address or `--without` names it.

## Test

`Finish.ASpareUnderASilentMachinesNameDoesNotHaveItsFrames`.

## What was tried

The spool's own identity would be surer than an address, but an agent's report cannot grow without breaking older nodes.

## Cost

A machine that comes back under a new address needs `--without`.
