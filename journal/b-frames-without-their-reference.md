# B-frames without their reference, and patience that stood still

## A reference that never came

A complete output releases frames in capture order, so a B-frame leaves before the frame that it refers to. In a show on real processes, with 30 restarts of all nodes and some of the agents, one reference never came.

We first guessed that a run had ended inside a bundle. We simulated over 500 shows of replays with B-frames across such crashes, and none failed, though the checker does judge references. Two more runs of the real show then both failed in the same place.
The output was no replay. It was a recorder that changes its cameras, and it had been killed along with the agents.

The simulator rarely lands a restart, a drop and a bundle on one instant, so we tested the merge alone. `References.NoFrameLeavesACompleteOutputWithoutThem` draws small ledgers whose runs overlap, lack entries, and change era or basis inside a bundle.
Its application drops, adds, restarts and closes at random. 20,000 trials take a second, and 1,967 of the first 20,000 failed. Three changes mended all of them:

| Cause | Change |
| --- | --- |
| A cursor was kept inside a bundle, with a drop pending. After the restart the bundle was not yet in hand, so the merge took itself to be between bundles, and dropped the camera. | A place inside a bundle counts whether or not its frames are in hand, and it holds the output back until they are. |
| A later run's keyframe was released while an earlier run was inside a bundle. The reference came after it, when the decoder had no use for it. | Pending references are offered before another run's frame. |
| A frame whose time is only assumed joins no group. Without `decode_order` it was not in `to_decode` either, though the manual says so, and later frames were released without it. | It is in `to_decode`, at live outputs too. |

By reading, a new era could also put a reference's time between two subscriptions, where it would be skipped. No trial did that, but a reference is now owed wherever its time lies.

We considered holding B-frames back until their reference's group. That would make frames leave at another instant than their own, which alignment forbids.

An output that is restarted inside a bundle, and closed before any node has answered, has no reference to give.

## Patience that stood still

Seed 5001724 cuts one node off for good, and brings the other two back with damaged disks. A recorder gave 80 frames, and then nothing for six minutes, until it was closed. Its last gaps said `closed` of 26,919 saved frames.

We guessed that a damaged entry was listed, refused and listed again, and so kept restarting the wait. A trace showed the wait's own clock stopped at 5.5 s.
Patience stands still while no member answers, since there is then nothing to go on to. But it counted as silent any member that had yet to catch up, and these two could not do that without the third.

The listing now says whether some member serves what it holds, and patience goes by that. A member whose disk has nothing to give does not count, or a fault of all disks would use up the patience for no gain.
The recorder now lacks 12 frames, named `unavailable`. The show is `tests/scenarios/no-member-has-caught-up.toml`.
