# Outputs entered an era at the wrong time

## Found by
Drawn shows 110500527 and 110200560, as `unsynced` gaps with nothing wrong with any clock. Both cost pictures: 3 s and 7 s.

## Causes
- A branch takes over 2 s after it is announced. A clock kept the former era until then only if it was certified, which a far output's never is. That output entered the branch at once, while every agent still stamped the former era. An output now keeps the former era whatever its bound.
- A gateway had followed a wiped node's first era, which was 10 s below its last instant. At the next jump it added that skip to the last instant, which was not on the line that it had measured from, and refused the new era's frames until there. What has been released was due by now, so that bounds it.

The first guess for the second was the stand-in for a lost skip, which that show also had. Printing each output's skips showed one with 19.95 s where the others had 10.

An output that is still ahead of such an era also compared its frames with its own absences, and so said `slow_output` while running (seed 5001272). Those frames are now `missed`.

## Test
The scenarios `far-output-follows-a-contested-branch` and `output-follows-a-brief-era-below-its-own`.
