# An old view let one rack save

## Found by

`sim --explore --buildings`, seed 111000163.

## How it showed

One node of a building was draining, and its other node lost power for 2.6 s. An agent was then cut off for 9 s. When the cut ended, it acknowledged frames whose two copies were both in the other building, though the node had been back for 7 s.

## Cause

An agent asks for two racks only while its view lists nodes that take frames in two. It went on trusting its view through the cut, and that view called the node absent. The links that had survived brought their receipts at once.

## Fix

While an agent is out of touch, and for one tick after, absent members count as if they were up. The 5 s wait for another rack does not run meanwhile, since a cut from every node says nothing of any one rack.

An agent knows that it is out of touch only after about 4 s, so after a shorter cut it still trusts a view of that age.

## Test

The scenario `cut-off-agent-thinks-a-building-is-absent`.
