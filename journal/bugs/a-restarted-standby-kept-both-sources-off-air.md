# A restarted standby kept both sources off air

## Found by
`framealign sim --explore 1 --standbys --seed 150600216`: a camera never came back. The build of 8c57bc14 passes that seed, but has the bug too.

## Cause
The standby was on air, with frames in its spool, when both agents crashed. Its next agent asked for the name and was told to stand by. Only then did it take over its spool, which waits for the clock's first reading, and it claimed the run that it found there.

That run was the newest, so the nodes granted it. They refused the first source from then on. A node goes by a slot's latest claim, so they also stopped telling the standby whether the camera was silent, and without that word it never takes over.

## Fix
An agent that stands by says so again after it has claimed an inherited run. That is the order which a new connection always had.

## Test
`restarted-standby-finds-its-spool-late.toml`. Of its first 100 seeds, 7 were stuck with 8c57bc14, 8 just before the fix, and none after it.

## Cost
One more claim to each node. The first source is still refused meanwhile, so it is the standby that goes on air: 3.8 s after the restart in the seed that we traced.
