# Cameras stayed on the lossy network

## Found by
A model that checked the promises from outside, on real processes with 48 cameras. One network was dead for 7 s. Five seconds later the other lost 36% of its packets. Outputs at 250 and 500 ms shed half of their cameras, 20,299 frames in all, in 3 runs of 3.

## Cause
An output keeps its cameras off a network that was interrupted in the last 30 s. Loss counted against the other only if it had been interrupted as lately, since an idle link's figure for loss stays high long after an outage.

## Fix
A rise of that figure above 5% counts as an interruption, so the network with the later trouble is avoided.

## Cost
In one run of the same show, with two such episodes on four cores of a shared machine, nothing was shed or withheld during the loss. But cameras are now on the mended network if that dies again 5 s later, and the other's lanes are still slow then. Outputs at 100 to 250 ms had 88 short gaps at that moment. With the loss first and no earlier outage, that happened before too.

## Test
`TwinLinks.HeavyLossNowOutweighsTheOtherNetworksEarlierOutage`. The simulator cannot make one network of two lossy.
