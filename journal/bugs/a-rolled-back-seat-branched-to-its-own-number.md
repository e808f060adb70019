# A rolled-back seat branched to its own number

## Found by
Trying to end [the repeat after ten handovers](two-conductors-shared-an-era.md).

## How it showed
It was only read. A seat that may lead a second majority branches to the next number of its lot. Roll that seat back to before such a branch, and it chooses the very same number again, while the other seats may still be in that era.

## Cause
Lots keep *different* holders apart. A machine that is rolled back is the same holder, with the same bytes. An era that starts afresh also counts the seconds, and a branch did not.

## Fix
Both draw in the same way. So that case now collides once in 255 times, and not always. Such a branch uses up 65,000 numbers on average, as a restart of all nodes does.

## Test
`Eras.ASeatThatWasRolledBackSeldomDrawsItsOwnNumberAgain`.

## What is left, and why
We had thought that more lots would end the known issue. They cannot, since a seat can collide with itself. None of these was built.

| Idea | Why not |
| --- | --- |
| The two unused lots, shared out among later holders | It gives 180 handovers of a seat, but those holders lose the seconds. Two blackouts in a row could then repeat a number every time, which is likelier than a rollback. |
| Ever rarer numbers for ever later holders | Numbers have 31 bits. A cluster whose nodes often change their addresses would use them up within a few restarts. |
| Lots by machine, and not by turn | It only moves the limit to 30 machines. |
| Numbers from the wall clock | Eighty years leave steps of ten minutes, and a wrong clock breaks it. |
| Lots by the count of all handovers, and a branch at each | It would part the two halves, but costs a new fit of the beats at every handover, on air, and comes round after 32. |

The cure is to know an era by its start as well as its number, as agents already do. Outputs would compare the starts that each store's Welcome lists, and refuse both eras if they differ. A conductor would leave an era that the merged map of the day has twice.
Both kinds of output already keep two *numbers* out of one group, so an instant's last bits need not differ. Clocks and files' times of day would need the same care, which is why it was not tried in a hurry.
