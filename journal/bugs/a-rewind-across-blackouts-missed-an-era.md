# A rewind across blackouts missed an era

## Found by
Exploring simulated shows with `--blackouts`.

## How it showed
A recording that rewound across several power losses lacked acknowledged frames.

## Cause
Its start is stated in the present era. If the machines had lost power too, no clock related an earlier era to that one. The start was then taken as it stood, which lies after all of that era's frames.

## Fix
Such an era goes by the time of day that its runs carry. That can only move a start earlier, and only one that was rewound across a jump.

## Test
The two scenarios `recording-rewinds-past-*-disks-and-blackouts`.

## Cost
If the time of day was set back between the eras, such a recording begins that much earlier.
