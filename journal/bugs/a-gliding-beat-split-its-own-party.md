# A gliding beat split its own party, and three other splits

## Found by
`sim --explore`. We traced the seeds by printing each fit, with every camera's phase, rate and odds.

## Causes and fixes
We had blamed three of these on the false declarations that had taken the beat. But their exposures split only as the beat came *back* to the true cameras.

| Seeds | Cause | Fix |
| --- | --- | --- |
| 97100998, and with `--edges` 83000295 and 97300339 | The beat glided up to 8 ms in a second. That swept the party over the points where its cameras choose different quarters. | Whole quarters are jumped, which leaves the grid of instants where it was, and only the rest is glided. |
| `--blackouts` 97201205 | A provisional beat did not hop to a pair, for fear of chance ones. It stayed 6.6 ms from a true pair for 7 s. | It hops to a pair whose cameras vouch for each other. |
| 252 of `distant-declared-camera-among-free-ones` | As the beats settled, the declared camera's odds were 1.9 and a free one's 2.3. A declaration counted only from 2. | It counts once its stamps speak for it at all. |
| `--paths --standbys` 87000240 | A distant party's tick went the whole 1.6 ms to another rate's, and a bound then grew. | The conductor publishes no more room than that party's own doubt and 0.4 ms, so the other tick comes the rest of the way. Agents are unchanged, so releases still agree. |

With each fix switched off in turn, just its own seeds failed. The last seed also passed once with no fix for it, on a build that differed elsewhere, so its scenario is a weak guard.

## Measured

| Shows that split | Before | After |
| --- | --- | --- |
| An undeclared pair arrives once the beat has settled on three free cameras (120) | 46 | 23. The jump of quarters gains all of that. |
| A distant declared camera among six free ones (300) | 1 | 0 |
| A false distant declaration beside one true camera (300) | 0 | 0 |
| Four kinds of distant party beside another rate (320), and 100 shows with `--paths` | 0 | 0 |

## Why a doubtful frame gets no gap
We looked at 11 of the shows that still split. Each began to within 0.75 s of the pair's arrival, before any conductor could have moved the beat. Any rule that each agent applies alone has an edge, and an exposure can lie on it.
A gap for frames near an edge would end that. But 11 of 60 phases were that near, and an undeclared free-running camera sends the same stamps. So about one such take in five would lose its first GOP, to spare a new pair some splits whose groups are all within 8.3 ms. We did not build it.

## Still open
In `--edges` 97300365 a false declaration keeps step with another family until their rates are known.
The three splits behind an encoder of 2 s did not come back in 160 more shows with such an encoder, 100 of them with handovers.
