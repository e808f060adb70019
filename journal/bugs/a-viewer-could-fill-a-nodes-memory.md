# A viewer could fill a node's memory

## Found by

A model that tested the guards.

## How it showed

Thirty status links, each with most of a 46 MiB message, made a node grow by 1.4 GB.

## Cause

Every link could gather the largest message, and its session judged the size only once all of it had come.

## Fix

A link has a limit by its purpose, and a message that declares more ends it. That is about 1 MiB before the Hello and for control and reading, and one frame more for an agent.

## Test

`MessageSize.ANodeRefusesWhatALinkHasNoUseForBeforeItHasGatheredIt`.

## What was tried

The limit cannot be judged as each envelope is read: a Hello and a large frame can come in one read. So it is judged after each turn's messages.

## Cost

None. A key that may publish can still have one unfinished frame on each of its links.
