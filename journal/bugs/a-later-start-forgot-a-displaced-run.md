# A later start forgot a displaced run

## Found by
`scenario.output-leaves-before-a-displaced-source-returns`, after a change to the lane's timing.

## How it showed
A live output had a camera while its first source was cut off. That source's frames were saved later, and no gap named them.

## Cause
Stores tell a new subscription of a displaced run once. A slow store made the output put the camera's start off, which it did by dropping and adding the camera in its own books. That forgot the run, and the stores were not asked again.

## Fix
Moving a start keeps the runs that are owed a gap.

## Test
That scenario, which failed before the fix.

## Cost
A run that ended between the first start and the later one can get a gap that it does not need.
