# Nobody owned the beginning and end of a show's recording

## Found by
Models that tested upkeep and reviewed the design.

## How it showed
- After a new `to` or a new name, the old hold stayed open, so `finish` failed and the rings kept everything.
- An emptied folder was filled with yesterday's frames, and a false loss.
- A camera that was added while the disk was full was not held.
- A camera that was taken out and put back lost what a silent machine still had.

## Cause
The gateway left begun holds to the recorder, which returned without closing them, began at any open hold's start, and erased ended terms.

## Fix
- A hold says how far its files are whole, and a successor begins there. At its start, a gateway registers that before it runs either recording.
- A retired recording ends its hold even if it has nothing to write. A renamed one releases the old hold once the new one is stored.
- The gateway keeps a second hold for cameras that the recorder's own lacks.
- Terms are never erased.

## Test
`test_show_recordings.py`, `HeldShow.ACameraThatIsAdded…` and `Copying.ACameraThatIsPutBack…`.

## What was tried
A model that tested this fix found two faults in it. A missing folder always released its hold, though its disk might only be unmounted. Now that needs a successor, or a clean stop. And a mistyped camera kept the second hold open for ever. Now that hold ends, and `finish` names any frames that it had.

## Cost
A successor can repeat a GOP, or more if a machine was silent as its predecessor stopped. A run that goes on through a camera's break is recorded whole. `record.state` has appended fields.
