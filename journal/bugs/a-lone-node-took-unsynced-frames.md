# A machine that was cut off with one node lost its alignment

## Found by
A model that tested the core.

## How it showed
A machine and one node were cut off together for 100 s. All its frames after 75 s were `unsynced`, though a machine that is cut off alone has them aligned.

## Cause
Frames were held for a second stamping only while no node was in reach. The lone node took them with stamps that were then final.

## Fix
They are held whenever too few nodes are in reach to save them, until the clock has locked. A frame that waited for its name is held too.

## Test
`LongCut.ANodeThatIsCutOffWithItChangesNothing`.

## Cost
While a machine has lost its lock and reaches only one node, its frames are only in its spool, and live outputs that play rough cameras do not get them.
