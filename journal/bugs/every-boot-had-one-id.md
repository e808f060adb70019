# Every boot of every machine had one id

## Found by
A model that read how a machine's id is made, before adding to it.

## Cause
`read_file` read as many bytes as `fstat` gave. That is 0 in /proc, so the boot's id was the hash of nothing. It is 4,096 in /sys, so reading a card's address failed, and no machine had an id.
The simulator has ids of its own, and tests on real processes have only one boot.

## What it did
None of this was seen on a real machine; it follows from the code.

- An agent took its note from before a reboot for one of the same boot, and dated frames by the old boot's clock.
- A copy of a cursor on another machine looked for the original's process among its own, did not find it, and took the hold.

## Fix
It reads to the end of the file.

## Test
`ProcessIdentity.ABootIsKnownByWhatTheKernelCallsIt` and `ACardsAddressCanBeRead`.

## Cost
An agent takes a note of an earlier build for one from another boot. Unless that agent said goodbye, its source then stays open until an operator gives it up.
