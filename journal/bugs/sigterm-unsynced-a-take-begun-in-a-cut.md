# SIGTERM turned a take that began in a cut into unsynced frames

## Found by
A model that tested the core.

## How it showed
A take was shot while its machine's link was down, and the agent was stopped a second before the link returned. It saved everything and exited with 0, but all 299 frames were `unsynced` for good.

## Cause
A stopping agent destroyed its intake at once. Takes that still waited for their name lost their timelines, and their drafts were saved as a dead agent's, with guessed times.

## Fix
The intake hangs up on its encoders, but keeps those takes until their names are granted or refused, or the agent gives up.

## Test
`CutOffMachine.ATakeInsideACutIsAlignedThoughItsAgentIsStoppedBeforeTheLinkReturns`, which failed before the fix.

## What was tried
On paper: keeping every take until it is written. One that has its name and waits for the clock is not in the spool, so a second signal would lose it.

The test first counted the frames that the encoder had been told the names of. There are none, since it is hung up on first.

## Cost
None.
