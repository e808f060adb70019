# The checker wanted a wiped seat to vote

`sim --explore --racks`, seed 130300022, ended with no conductor, and the verdict was `stuck`. One rack was paused for good, and two more seats were wiped 7 s later.
That is [the rule for blank disks](../a-blank-disk-does-not-vote.md): with no majority to admit them they have no vote, and the manual says to `promote`. The checker of frames already counted it as two faults, but the check of recovery saw only one fault that never ended.

That check now asks nothing if one seat is wiped from 3 s before another is lost until that one can have passed to a spare. A first version also spared shows whose lost node had no seat, or was the wiped one. It goes by the plan, which does not say who holds a seat, so with racks it also spares some shows that keep their majority.
The test is `RecoveryCheck.NorWhenASeatIsWiped...`.
