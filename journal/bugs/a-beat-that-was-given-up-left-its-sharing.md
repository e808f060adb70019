# A beat that was given up left its sharing behind

## Found by
A reading of the change that made beats [dormant](a-beat-went-stale-in-a-break.md). No release had it.

## Cause
A seventeenth family takes an idle beat's place, and that beat's sharing stayed in the view until another's was next revised. If its family returned first, the sharing said dormant. The conductor then woke a beat that had no segments, and crashed.

## Fix
A beat's sharing goes when it does, and a beat with no segments is never woken.

## Test
`Fitter.AFamilyWhoseDormantBeatWasGivenUpGetsANewOne` crashed before. It needs a new conductor, since the old one revised the newcomer's sharing in time.
