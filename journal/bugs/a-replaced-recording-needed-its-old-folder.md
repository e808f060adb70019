# A replaced recording needed its old folder

## Found by

Models that operated real shows through edits and faults.

## How it showed

| Edit | Effect |
| --- | --- |
| A new `to` for a full disk | The old hold stayed open, and the old folder later got the whole show again |
| The same, beside a cut-off machine | Its backlog went to no folder |
| A second day with one camera fewer, after pulled power or with a read-only disk | `finish` waited for the first day for ever |
| A camera dropped while the gateway was stopped and the folder archived | Its frames since the stop were in no folder, and `finish` said safe |
| An emptied folder beside a silent machine | Every camera was repeated, and past the history called lost |
| A move, and then a corrected `to` | A hold that nobody owned |

## Cause

Only a recorder with a writable folder could end a hold, and the gateway guessed the rest from the folder's presence.

## Fix

[The gateway amends holds from facts](../debts-of-a-show.md).

## Test

`Debtors`, `StoppedDebtor` and `SilentMachine` in tests/verdicts/show_holds_test.cpp.

## Cost

See that entry.
