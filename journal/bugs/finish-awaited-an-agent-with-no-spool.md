# `finish` waited for ever for an agent with no spool

## Found by
A model that tested what a review of the design suspected.

## How it showed
With a read-only data folder, `finish` kept saying that the agent was reading its spool, and `--without` did not help.

## Cause
A spool that did not exist was taken for one that had not been read.

## Fix
An agent has listed everything once no file can hold frames. If one may, and cannot be used, its manifest says so, and `--without` accepts that.

## Test
`Note.AnAgentSaysWhetherASpoolThatItCannotOpenMayHoldFrames`.

## Cost
None.
