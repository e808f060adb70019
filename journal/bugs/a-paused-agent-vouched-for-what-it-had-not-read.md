# A paused agent vouched for a time that it had not read

## Found by
A model that tested recorders.

## How it showed
A take began while its agent was paused for 17 s. It was saved, but in about half of such pauses a complete output called all of it `late`.

## Cause
On waking, the agent's timer can run before it reads its encoders' sockets. Its watermark then said "now less 3.2 s", and took open runs that were silent for its own pause to be stills.

## Fix
The watermark counts from when the agent last ran. It stays there until a second has passed in which no frame from the pause came.

## Test
`AgentsWord.ATakeThatBeginsWhileItIsPausedReachesCompleteOutputs`, and the scenario `take-begins-while-its-agent-is-paused`.

## What was tried
The first version stayed for the 10 s that `PauseWatch` gives old anchors. That was right, but a replay of the take stood still for those 10 s.

## Cost
15 lines, and a second `PauseWatch`. No new named duration.
