# A second blackout began an era below a live output's time

## Found by
`sim --explore --blackouts`, seeds 81000208 (no `late` mark) and 82000155 (a frozen picture).

## How it showed
After the nodes came back, a live output called every frame `missed` for 3 s, and then gave no group at all for 3 s more.

## Cause
An earlier blackout had put the cluster's time 10 s ahead of the wall clocks. The next era began 10 s above the last time that any node knew, but the outage had lasted 13 s. The agents had restarted, and the output's probes came after the election.
So the era began 3 s below the output's time. An output may not end an era, so it refused this one for 3 s, gave way, and waited for the time to catch up.

## Fix
The nodes already keep the map from their time to the time of day, and carried the old time on by it, but only after a loss of disks. They now always do. That removes a condition.

## Test
`second-blackout-begins-above-the-old-time` fails with 12 of 12 seeds before, and none after. The two drawn shows each failed with 6 of 12 seeds, and now with none.

## What was tried
The first guess was a regression, since the seed passes on an earlier build. The same faults, less the keepsakes, fail there with 12 of 16 seeds.
Beginning just at the carried time, with no gap, was not built: drift would put half of such eras a few milliseconds below the old one.

## Cost
Each blackout now puts the time 10 s further ahead of the wall clocks, where a long one used to bring it back. Timecodes go by the map, so they do not change.
The eras no longer join by luck after a long blackout, so a machine that restarted in it has more `unsynced` frames. One such show gave its complete outputs 78.8% of their frames, where it had given 80.4%.

## Still open
The wall clocks can be set back during the outage, and the era then begins as low as before.
With eras a few milliseconds out of order, seed 81000057 of the show that `--blackouts` draws for 81000059 gave B-frames, and then called their reference `unsynced`, since a frame of the new era had overtaken it. That show no longer has such eras. The rule is unchanged: the reference goes to `to_decode`.
