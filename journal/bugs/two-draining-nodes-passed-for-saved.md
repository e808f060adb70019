# Two draining nodes passed for saved

## Found by
Seed 131100101 of `sim --explore 1 --sites --racks --networks --standbys`: a frame was acknowledged with both copies in one rack.

## Cause
One rack was draining and another had stalled, so only the third took frames, and two hosts were enough. Printing the copies at each such acknowledgement showed one frame of 248 whose two hosts were both in the rack that was about to stop. Its copy in the working rack was still on its way. Draining nodes save what they are sent, and nothing asked which rack the two hosts were in.

## Fix
While two hosts are enough, one of them must not be draining. The agent sends copies by the same rule, so no frame waits for one that it never sent. The scenario `one-rack-drains-as-another-stalls` fails without it.

## What was turned down, by reading
Counting a draining rack as one in reach would keep asking for two racks. But then new frames would go to it for as long as it drains.

## Wrong guess
It first looked like the checker's mistake, since two of the three racks had faults.
