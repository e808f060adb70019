# `check` passed an output whose clock probes reached only one node

## Found by

A model that worked on `check`. The fix for agents had left outputs out.

## How it showed

A firewall let an output's probes reach only the conductor. `check` found no fault, and after that node's failure the output had no clock.

## Cause

Only agents called the roll of the other nodes, and an output's report said nothing of its clock.

## Fix

An output calls the roll too. Every clock now sends one extra probe each 1.5 s, in place of giving up a turn. If no other node has replied for 8 s, the output's report says so, status warns, and `check` fails.

## Test

`Clocks.AnOutputAlsoNoticesThatOnlyOneNodeAnswers` and `Preshow.AnOutputThatHearsOnlyOneNodeFails`. A script with real processes and a firewall showed the bug before the fix, and not after it.

## What was tried

The fix was left out once, since one random stream drove the simulator, and the extra probes changed every draw.

Giving up a turn, as agents did, would leave up to 600 ms between an output's probes, which counts as silence.
Nodes could list who probes them, but that is a list of every client in every report.

## Cost

Outputs send about an eighth more probes, and agents a fifteenth.
