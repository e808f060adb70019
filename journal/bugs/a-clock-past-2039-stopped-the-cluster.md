# One boot with a clock past 2039 stopped the cluster for good

## Found by
A model that tested time.

## How it showed
The node that began an era had a wall clock in 2042. From their next start no agent could publish, with "a run id must be below 2^63", even once every clock was right. With right clocks, every cluster would have done so from 7 September 2039.

## Cause
An era begins at the conductor's wall clock, and cluster time never goes back. A run id holds that time in 41 bits of milliseconds.
Two more faults lay behind it. A start was capped at 2106, and times past that same cap were not counted as used. And nodes with empty disks ignored an agent whose time was over a year ahead.

## Fix
From 2035 on, a run id counts steps of 32 ms, which outlast cluster time. Ids keep their format and their order, so a cluster that was stopped in this way works again.
Used times count for nine years past the cap, and an agent is believed about any time at which an era can begin. The time of day follows the corrected clock, since it has its own map.

## Test
`FarFuture`, for 2037, 2042 and 2128.

## What was tried
Capping an era's start below 2039 would only have moved the end. Using the 64th bit would have made earlier releases refuse the frames.

## Cost
After 2035, two agents that claim one name within 32 ms, at stores that know of neither, are put in order by chance.
