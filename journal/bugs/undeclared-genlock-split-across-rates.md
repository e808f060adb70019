# Undeclared genlocked cameras split across rates

## Found by
`scripts/explore-venues --declared none`, in 4 of 150 venues.

## How it showed
One exposure left in two groups, or a period filled five. We had taken that for the price of guessing.

## Cause
Every beat followed the right cameras. What failed was the joining of ticks across rates, in five ways.

| Cause | Fix | Scenario |
| --- | --- | --- |
| One passing free camera on a short path shrank a lopsided party's doubt from 0.45 to 0.05 ms, so its twin was out of reach | Among outsiders, the doubt must hold without the best-timed member | `passing-camera-does-not-place-a-party` |
| Two sure parties were 1.35 ms apart, and free cameras let each tick move 0.5 ms | For another sure tick, one may move 0.95 ms. More would put five groups in a period | `undeclared-parties-meet-among-free-cameras` |
| A tick at 48 fps moved 0.4 ms for no genlocked camera, and quarters were then too far apart | The view says how far each family's free cameras let a tick move | `moved-tick-crowds-free-cameras` |
| A party that proved sure a second after settling waited 80 s for that standing | It waits 2 s, unless one of its cameras is missing | `party-proves-sure-after-settling` |
| Distant cameras on separate machines are too blurred to vouch for each other | Two or more that share a sure family's rate count as sure | `distant-pair-shares-the-house-rate` |

## Fix and tests
The fixes come from [the work that was set aside](../work-that-was-set-aside.md), where they were measured: on 1,200 small venues, 11 split before and 5 after, and on 1,200 that nothing was tuned to, 5 before and 4 after.
Here, each of the five scenarios failed before the port and passes after it, and so does the known issue's own. Of 60 new undeclared venues, none split, before or after.

## What is left
The rest is the guess itself. `GenlockTwins` has three pairs of venues that send the same stamps though other cameras are genlocked in each, so these are [assumptions](../../docs/assumptions.md#genlock).
For undeclared cameras the test also demands that every split comes with the doubt that fails `check`. That did not hold at 11 of 33 phases, where a distant camera's wide bound joined two pairs into one party. A small party is now in doubt once its own tick cannot hold a member.

The third pair covers a free-running camera that is declared genlocked. It takes the beat only with a second one that agrees by chance. Preferring the undeclared party would punish the engineer who was right.

## What was tried
Counting chance pairs as sure brought the five groups back, since two of them met halfway. A tick whose free cameras have room now takes the whole move.

## Cost
`Sharing` has a new field between peers. An agent of an earlier release ignores it, and can place a joined tick elsewhere. So while only some agents are upgraded, a show that mixes rates and has free-running cameras can split exposures. No group gets wider.
