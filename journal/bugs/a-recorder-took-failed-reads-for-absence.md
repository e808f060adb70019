# A recorder took failed reads for absence or damage

## Found by
A model that reviewed the design, and then injected errors.

## How it showed
One EIO set a good chunk aside for good, cut 120 frames off a file, erased the rows of `gaps.csv`, or aborted the command.

## Cause
Each of those reads had two answers, where it needed a third.

## Fix
A failed read changes nothing. Its camera fails and is tried again, or the command ends with the error. A camera does not go on while one of its chunks is unread.

## Test
`Copying.AChunkThatCannotBeRead…` and `TroubledDisk.AFileThatCannotBeRead…`.

## Cost
A chunk that can never be read holds up its camera until it is moved away, as the error says.
