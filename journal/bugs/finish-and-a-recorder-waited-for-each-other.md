# `finish` and a recorder waited for each other

## Found by
A model that explored simulated shows (seed 11100101), just after `finish` began to await frames in chunks.

## How it showed
A machine died with part of its backlog unsaved. `finish --without` then said for ever that the recorder had yet to put 72 frames into its files.

## Cause
The recorder keeps them in chunks until the machine is closed. Only the command closed it before the verdict, and only with an admin's key.

## Fix
The inquiry, which the simulator shares, closes it. With any other key `finish` names those frames, and fails until `--accept-losses`.

## Test
`frames-wait-in-chunks-behind-a-dead-machines-backlog.toml`.

## Cost
None.
