# The checker misdated a stalled takeover

This bug is open, and only in the checker.

## Found by
`sim --explore --sites --racks --networks --standbys`, seed 151100232. 8c57bc14 fails it too.

## How it showed
The verdict said `shifted`: a source went on air, though nothing was wrong with the other.

## Cause
The first source's agent restarted at 22.6 s, while its standby was cut off. By its run's number, it went on air just then, which is right. Its encoder was stalled, so the standby took over again at 24.5 s.
The stall ended at 31.0 s, and the waiting frames went into that old run. `AirLog::check` dates a takeover by when its first frame is handed over, and by then the standby had long been well.

## What could fix it
The ledger could note when a run began. Excusing every takeover after a stall would hide true breaches.

## Test
`checker_misdates_a_stalled_takeover`, in tests/known_issues.
