# A machine of the same name was taken for the one that was silent

## Found by

A model that tested the core. The case of a spare was found by reading.

## How it showed

Two cloned hosts had one name. One was cut off, and a recorder called 465 frames of a take that began in the cut `late`. A spare that was given a dead machine's name, to fit the show file, likewise cost that machine's backlog.

## Cause

Stores told agents apart by name alone.

## Fix

A machine is a name and an address, as it already was for `finish`. An agent of that name at another address answers for a tenure only if its spool holds frames of it.

## Test

`IdleCamera.ANamesakeDoesNotHideAMachinesSilence` and `Successor.ASpareUnderTheMachinesNameDoesNotAnswerForItsSpool`.

## What was tried

Only on paper: taking an agent for a successor if it began after the other fell silent. A spare does just that.

## Cost

A machine that crashes and comes back under another address is waited for as if it were still away. Machines behind one NAT still need names of their own.
