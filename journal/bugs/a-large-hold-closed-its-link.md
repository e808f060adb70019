# A hold of over 1,088 KiB closed its link

## Found by
A model that tested narrow keys and stated limits.

## How it showed
An output of 16,384 cameras had no hold, so `finish` said safe after its crash. A recording of 50,000 takes could no longer update its own.

## Cause
A control link took smaller messages than the catalog did.

## Fix
It carries any record that the catalog takes.

## Test
`test_wide_hold.py`. A first test in virtual time passed without the fix, since simulated links have no limit.

## Cost
A control link can buffer 5 MiB.
