# A step of the clock passed for a still

## Found by
`test_restarts_wraps_and_steps_heal_and_a_delay_or_offset_can_be_declared`, run two at a time on three cores that were taken away at random for up to 120 ms. It failed 5 times in 38.

## How it showed
After its machine's time of day stepped, a camera stayed `assumed` for good, as if its stamps had fallen behind.

## Cause
The frames around a step have no time. The watch for lateness read that as time zero, and so took the next frame for the end of a long still, after which any phase is believed.
Three encoders restart just then in that test, so the next 25 stamps were 4.9 ms late, and passed as aligned. When prompt ones came again, after one frame that was left out, they seemed to be 11.8 ms late.

## Wrong guesses
d271e5fb passed 22 times of 22, so we blamed two recent changes in turn: the one that lets stamps catch up after a still, and the one that tells 29.97 from 30. A test for the second passed without any fix.
Stepping 80 cameras with no restart beside them did not repeat it either. A trace of each frame's interval and lateness showed the cause, which is older than both.

## Fix
A frame with no time says nothing of stills.

## Test
`LatenessWatch.FramesWithNoTimeAreNoStillThatLateStampsCouldFollow`, which failed before.

## Cost
None. Late stamps just after a step are now `assumed` for as long as they are late.
