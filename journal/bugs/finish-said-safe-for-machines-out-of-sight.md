# `finish` said safe for machines that it could not see

## Found by
A model that read `finish`.

## Cause
1. It remembered that a retired machine had been given up. That machine could be turned on again, boot cut off, and be turned off in the file once more.
2. It awaited a seat that no node had met only if no machine had run there. One idle agent beside a rolled-back seat ended that, while the show ran on the other half.

## Fix
1. It remembers nothing, so `Manifest::is_retired` and 40 lines went. A record that the file had called the machine back was considered. It would be written only if some machine in touch had read that file.
2. It awaits a silent seat unless a majority of the seats has heard it since they started. A seat that was rolled back learns of that from any seat that it hears, and a former holder need not have restarted.

## Test
`LaterDay.ARetiredMachineThatWasGivenUpMayHaveBeenTurnedOnAgain` and `RolledBackMachine.NorDoesItBesideAnIdleMachine`.

## Cost
A retired machine needs `--without` on each day until its blocks are deleted, as in e21027e4. With three seats, a dead one needs `--without` once another has restarted.
