# A hold with many names or patterns stalled every node

## Found by
A model that tested narrow keys and stated limits.

## How it showed
A recording that named 1,200 of 2,400 cameras left a live output with 177 of 600 frames. A guest's 3,000 patterns left it with 1.

## Cause
At each change of any manifest, a node matched every camera with every pattern of every hold, and asked the key last.

## Fix
A hold asks its key first, tries only the patterns that begin as the camera's name does, and remembers its answers. A node looks only at the runs that have changed, unless the hold's terms or the eras have.

## Test
`Desk.AnEncodersRestartCostsLittleHoweverManyCamerasAHoldNames`.

## Cost
A node keeps a hash of each listed run.
