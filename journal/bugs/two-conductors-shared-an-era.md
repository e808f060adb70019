# Two conductors shared an era

## Found by
Reading how eras are numbered, and then a test of what that reading suggested.

## How it showed
A seat's machine is rolled back, and is cut off with another seat's former holder, so each half elects a conductor. If that seat had changed hands before, their new eras had one number once in 255 times.
That was the rarer way. If the former holder had kept running, it still had the time, and both halves went on with the *same* era every time. Two lines of one era drift apart, and a group with frames of both can be too wide.

## Cause
All later holders of a seat shared one lot of numbers. And any majority was taken as proof that nobody else led the era.

## Fix
The charter counts how often each seat has changed hands. There are 32 lots, dealt by seat and by that turn. They divide the 4,096 values of an instant's last bits, so two lots never share an instant either.
A majority that needs a seat which has known no conductor since it started may be such a half, unless every seat is there. It branches to a number of its own lot.

## Test
`RolledBackMachine.ItsHalfDoesNotGoOnWithTheOthersEra`, `Eras.NoTwoOfTheLastHoldersOfAnySeatsShareAnInstant` and `EachReplacementOfASeatHasTheNextTurnButANewDiskDoesNot`.

## What failed
The turns were first appended to the charter itself. A node's facts hold a charter in their middle, with no length, so the last release's facts no longer read. `ReleasedFormats.*` caught that. The turns now follow the facts' last field.

## Cost
A seat's lots come round after ten holders, or six among five seats. Only then is it 1 in 255 again.
Numbers grow by 65,000 for each restart of all nodes, where it was 12,000. So they last for 33,000 of those, and seats that have lost everything believe an agent's era through 256 of them, where it was 1,370.
If a seat restarts while another is down, the era now branches, so its beats are fitted afresh.
