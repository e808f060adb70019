# A replay beside a spare logged missing frames

## Found by
A model that tested the clients and connectors.

## How it showed
Every picture played, with a warning for each.

## Cause
The spare's frames are named `superseded`, and `serve` warned of every gap.

## Fix
It does not warn of that reason.

## Test
`TsBatcher.ASparesFramesAreNotMissed`.

## Cost
None.
