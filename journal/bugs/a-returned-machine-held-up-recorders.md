# A machine that was back with nothing to send still held up recorders

## Found by

Models that tested the wait for a displaced machine, and the core.

## How it showed

An agent crashed and started again. If its camera had moved to a spare, or was not started again, or had ended its take just before a cut, recorders stood still for minutes.

## Cause

An agent spoke only of cameras that it had, or found in its spool. Stores called the others silent for good.

## Fix

Once nothing that earlier agents left is unsaved, an agent says so on each connection. A store takes that as the goodbye of those that had the same name, address and spool, and passes it on like any other.

## Test

`Successor.ADisplacedMachineThatIsBackWithNothingHoldsUpNobody`, `AnAgentThatIsBackWithoutItsCameraHoldsUpNobody` and `NorDoesOneThatRestartedInACutJustAfterATake`.

## What was tried

These were dropped on paper. The name alone is not enough: a cloned host, or a second agent on one machine, would give away another's backlog. Writing each instance into the spool is exact, but fails where the disk refuses.
The first version also spoke for a clone behind the same NAT that was still heard, and a model that tested it lost frames in that clone's next cut. A clone that calls while the other is cut off still does so.
A new type of message would make older nodes close the link, so it is a Release of slot 0, which they ignore.

## Cost

Half of an agent's instance now stands for its spool's path. A machine that returns under another address, with nothing spooled, is still waited for.
