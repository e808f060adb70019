# A chance pair set the rate of other beats

This bug is open.

## Found by
`sim --explore --edges`, seed 150100040. 8c57bc14 fails it too.

## How it showed
One undeclared genlocked camera had 60 fps, and another 24. After all encoders had been away for 10 s, their exposures split for about 4 s. Nothing splits if they are declared genlocked, or if the other two are declared free-running.

## Cause
Two free-running cameras of 29.97 fps kept step by chance, at 245 ppm. That made them the only credible party, so they led the house. Both lone cameras measured 168 ppm within 5, and yet their beats were given 245.
`Houses::admit` takes parties whose young tracks agree within their errors, and keeps them for 20 s after they last did. That is probably why they stayed, but it was not traced.

At the wrong rate, each beat needs a correction every few seconds. One was corrected while the other's camera was cut off, which probably parted them. After the break, the two cameras' instants were 1 to 2 ms apart, until both beats had settled again.

[The assumption](../../docs/assumptions.md#genlock) that genlocked cameras stand out nearly covers this. But here the rates could be told apart, so it is listed as a bug.

## Test
`chance_pair_sets_the_rate_of_others`, in tests/known_issues.

## Five splits that the assumptions do cover
8c57bc14 has these too. None splits once its genlocked cameras are declared.

| Seed | What the beat followed | Assumption |
| --- | --- | --- |
| 150300107, `--racks` | One of four free-running cameras, and not two distant genlocked ones | "Up to four genlocked cameras, each alone on its machine, can go unnoticed among many free-running ones" |
| 151400274, `--buildings --standbys` | A chance pair among three free-running cameras, and not the one genlocked camera of their rate | The same |
| 150200322, `--blackouts` | Two free-running cameras that were declared genlocked, and were 5 ppm apart. Without that declaration nothing splits | "Two cameras that are declared genlocked, and keep step, are genlocked" |
| 150300522, `--racks` | Probably a chance pair among five free-running cameras, and not two lone genlocked ones. Only the fits were traced, and not their members | As for 150300107 |
| 150300528, `--racks` | Two of its rate's three cameras, 58 ppm from the house signal, and so not the lone genlocked one | "A free-running camera that happens to keep step looks genlocked". It took only two of them here |
