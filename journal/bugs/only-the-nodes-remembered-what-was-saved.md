# Only the nodes remembered what had been saved

## Found by
A model that tested the promises, and one that tested what a review suspected.

## How it showed
All nodes came back on old or empty disks, and the agent restarted too. Acknowledged frames and whole takes were then in no gap, and a hold was forgotten. The cluster's time began below a recorder's cursor, so healthy frames were `unsynced`. `finish` said safe.

## Cause
An agent kept its runs, their counts, the holds and the time only in memory.

## Fix
Its note has them, and the next agent lists the runs, repeats the holds, and keeps a fresh era above that time. The note also has the machine's boot and its time of day then, so a clock that is set between two agents no longer misdates the first one's untimed frames.

## Test
The `Note` tests in tests/show.

## Cost
A file of 512 KiB, with up to five small synced writes a second, for which no frame waits. Each manifest repeats up to 64 earlier runs. The last 200 ms, older takes, and holds after a goodbye that a node heard have no witness. A hold that ended while a crashed agent was away comes back if the nodes are wiped meanwhile, and needs `--without`.
