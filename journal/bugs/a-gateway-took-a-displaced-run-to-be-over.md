# A gateway took a displaced run to be over

## Found by
`sim --explore --standbys`, seed 97600478.

## How it showed
76 saved frames of a paused machine were called `late`, though they were saved well before they were due.

## Cause
The reason was not the fault. No gap named that run at all, so the verdict went by the output's last gap, which covers runs that it never heard of.

The machine was paused before its first frame, and its standby took over. A new client then made the gateway's relay reach back, and the nodes told it of the displaced run. A relay takes a run that it first hears of in that way to have ended before all that it already knew, and so told no reader. When the backlog came, the run was no longer news.

## Fix
A relay tells every reader of a displaced run that has no end, as it already told those that joined later.

## Test
`displaced-run-is-first-heard-of-by-reaching-back.toml`.

## Cost
A reader may get one `superseded` gap for a run that has no frames in its subscription.
