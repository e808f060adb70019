# A stopped recorder gave up just as a machine returned

**Found by** CI, in one run of two: `test_a_take_that_waits_for_a_silent_machine_does_not_run_on`. `record` exited with 2 and said that its files ended 5 s early, a moment after the paused agent that it waited for had woken. No frame was lost.

## Cause
A stopped recorder gives up once it has all that the answering machines have, and no machine has only just fallen silent. The first fact was the copier's last judgment, and the second came from the newest listing.
When the machine was heard again between two judgments, nobody was silent, and the old judgment still stood.

The race was in e21027e4 too, but there a waking agent's first watermark jumped to the present, so the last checkpoint found the files whole. Now that a watermark covers only input that has been read, it comes a second or two later.

## Fix
The recorder makes a checkpoint, which judges afresh, before it gives up. So both facts are of one listing.

## Test
That test, unchanged. With many copies running at once it failed 19 of 20 before the fix, and none of 26 after.
`stopped-recorder-waits-for-a-paused-machine.toml` shows it in virtual time.

## Wrong guesses
- The host had stolen 71 s of CPU during the failed run, which looked like the cause. But the recorder had left after 4 s, and not after its patience of 15.
- We took the watermark to lag 10 s after a pause, and renewed the patience when a machine returned. That is `PauseWatch`'s default, but the uplink gives it 1 s, so we took the change out again.

## Cost
Six lines, and one more checkpoint when a recorder gives up. No state or duration is new.
