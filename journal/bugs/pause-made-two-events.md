# An agent's pause made two events, one with a false length

## Found by
A model that tested the status page in a browser.

## How it showed
After a pause of 7 s, a second event said that its cameras "fell 14 s behind".

## Cause
The backlog after the silence was taken for a fault of its own. Its length added the frames' age at the agent to the link's queue, and the pause was in both.

## Fix
Being behind just after one's own silence is part of that event, and a stall is given by the age at the agent.

## Test
`HistoryTest.APausedAgentIsOneEvent`.

## What was tried
Nothing else.

## Cost
None.
