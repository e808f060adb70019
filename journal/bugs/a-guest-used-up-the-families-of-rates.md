# A guest used up the families of rates

## Found by
A model that tested the clients and connectors.

## How it showed
A guest's agent sent cameras of 16 odd rates before the show began. The show's genlocked cameras got no beat, and a third of their exposures split between groups.

## Cause
Each node, and the conductor, kept the first 16 families, whoever sent them.

## Fix
A sample now carries a hash of its agent's key. When the places are full, the key that alone uses most of them gives one up to a key that has at least two fewer.
At first only a key with over half gave one up. The fix's tester then filled the places with two guests of 8 each.
A fixed cap of 8 for each key was simpler, but a show with one key and more families would have lost beats for no reason. A cap for each agent would not stop a guest who runs two.

## Test
`Fitter.AKeyThatHasEveryPlaceGivesUpHalfToAnother`, which fails if nothing is displaced. On real processes, none of 6,216 exposures split.

## Cost
A sample has 8 more bytes between nodes. Two keys that both use the same 16 families still hold them all.
