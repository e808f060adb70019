# A distant rate settled too soon

This bug is open.

## Found by
`sim --explore --sites --racks --networks --standbys`, seed 151100267. 8c57bc14 fails it too.

## How it showed
Two genlocked cameras of 60 fps were 39 ms away, and the near ones had 24 and 59.94 fps. For about 5 s after the show had locked, 57 exposures split between the rates. It needs no fault, and declaring the cameras changes nothing.

## Cause
Once any family knows its rate, `Family::is_ripe` lets another settle on 1.8 s of samples, as it will probably share that rate. But the distant clock had just locked, which bends its first samples. They gave -240 ppm, with a stated error of 52 for each camera, where the house had -54.
So `Houses::admit` kept that party out, and its beat settled at its own rate. It was admitted 4 s later, and corrected after 2 s of notice.

With no faults, 4 of 12 seeds of that venue split. In each, the distant beat settled outside the house, 157 to 268 ppm from its rate. A venue with only two rates and no standbys split in none of 60.

Seed 151100565 has the same cause, with declared cameras 144 ms away whose beat settled 103 ppm off. 8c57bc14 passes that seed, but it is no regression: with no faults, 11 of 30 seeds of that venue split on each build.

## What could fix it
Neither was built. Both change how shows with several rates lock, so they need a sweep of venues.

- A party that has no leader waits for the 5.8 s that it would need alone. Such shows then lock up to 4 s later.
- A young track's stated error allows for a clock that has just locked, so the party stays in the house. Free-running cameras then stay in it for longer too.

## Test
`distant_rate_settles_too_soon`, in tests/known_issues.
