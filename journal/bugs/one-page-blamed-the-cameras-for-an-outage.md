# After all nodes were down, one page blamed each camera

## Found by
A model that tested the status page, in 4 of 25 tries.

## Cause
Pages store their logbooks every 2 s, so after a common power loss some are a moment older than others. A page that had already heard a newer one threw away its own list of agents as outdated, and then asked that empty list whether a show had been running. With no outage on record, each freeze was laid at its camera's door.

## Fix
The page asks before it throws the list away, and the outage is the time for which no page can speak.

## Test
`BlackoutTest.ThePageWhoseDiskIsAMomentOlderBlamesTheOutageToo`. It was not tried again in a browser.

## What was tried
We thought of taking only a logbook that is within seconds of the newest. That needs another constant, and without it the event is still true.

## Cost
A node whose disk is from the middle of an earlier show can list the following night as an outage, which it was.
