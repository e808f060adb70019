# `check` passed an output whose clock probes reached only one node

## Found by

A model that worked on `check`. The fix for agents had left outputs out.

## How it showed

A firewall let an output's probes reach only the conductor. `check` found no fault, and after that node's failure the output had no clock.

## Cause

Only agents called the roll of the other nodes, and an output's report said nothing of its clock.

## Fix

None. It is open.

## Test

`check_misses_an_outputs_probes`, which is expected to fail.

## What was tried

This was built, and cured it: An output calls the roll too, with one more probe for every eight. If no other node has replied for 8 s it says so, status warns, and `check` fails.
It was left out for want of time to test it, since the extra probes change every simulation's draws. One scenario seemed to fail with it, but had only been started during a build.

The rest was only on paper. Giving up a turn, as an agent does, would leave up to 600 ms between an output's probes, which counts as silence.
Nodes could list who probes them, but would then accuse every output of an earlier release.

## Cost

Of the fix that was left out: An output's message has an appended byte, and a node's report an appended list. Outputs send an eighth more probes. Those of an earlier release are not examined.
