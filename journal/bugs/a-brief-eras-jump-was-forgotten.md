# A brief era's jump was forgotten

## Found by

`sim --explore --blackouts`, seed 72000981.

## How it showed

After 20 restarts of all nodes, a complete output went back 5.1 s in true time.

## Cause

The list of jumps has 16 places. When it is full, a brief era's jump passes to the next one's `longest`. That next jump was not measured yet, and a clock then measured it together with the one after.
`without_overlaps` gave it no length, and so dropped the 10 s that it had inherited. A plain measurement of it did the same in `merge_skips`.

## Fix

In a full list, both keep the `longest` of any skip but the last.

## Test

`BriefEra`, and `brief-era-leaves-the-list-of-jumps.toml`.

## Cost

Six lines. Nothing marks which skips have inherited, so in a full list a jump can count twice. That costs a cut-off machine's frames their groups, and never the order.
