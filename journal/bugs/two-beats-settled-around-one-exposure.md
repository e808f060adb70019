# Two beats settled on either side of one exposure

## Found by
`sim --explore --edges`, seed 83000150.

## How it showed
Twelve seconds after a night, one exposure of declared cameras of 24 and 60 fps left in two groups, 0.6 ms apart.

## Cause
Both beats had run at their nominal rate, and were 0.55 ms early. They settled in one fit, for one moment. Each change was then put just after the tick *nearest* that moment.
The 60 fps beat changed before the common exposure, and the slower one after it. Ticks 0.6 ms apart are too far apart to join.

## Fix
A change stays in the period that holds its moment. A tick that both beats have then lies between their changes only if the moment falls within their own disagreement about it.
On paper, for these rates, that is about 0.1 ms of each 83, where it was 2 ms.

## Test
`two-rates-settle-around-one-exposure`.

## Cost
A change can come half a period sooner than before, of a notice of 300 ms or more.

## Still open
Three other drawn splits were traced by printing each stamp's bound, room and beat, and have other causes.

| Seed | Cause |
| --- | --- |
| `--paths --standbys` 87000240 | A 240 fps tick moved 1.6 ms to join a 50 fps tick of another exposure, which the paths' doubts put within reach. Its room of 2 ms rested on a usual bound of 1.6 ms. One machine's bound then grew to 2.6 ms, and its frames no longer fitted the tick. The first guess, a late notice of a change, was wrong: all agents had one view. On paper it would have held if both ticks had moved toward each other. But agents work out joined ticks themselves, so two releases would disagree during an upgrade. |
| `--blackouts` 82000603 | The family's beat settled on an undeclared, free-running pair that kept step. A declared camera 126 ms away had not won it when the takes began, so it left on a half tick, which is not shared with 60 fps. [Since fixed](a-chance-match-outvoted-a-distant-declaration.md). |
| `--edges` 83000295 | Two free-running cameras of 240 fps were declared genlocked, kept step by chance and took the beat. As it glided to them, it passed the point where two undeclared cameras choose different quarters. [An assumption](../../docs/assumptions.md#genlock) names this. |
