# Frames that no gap named

A complete output must release each saved frame or name it in a gap. Exploring found seven seeds in which it did neither, or said `late`.
We shrank each, and printed the reader's listing whenever it changed. Three causes were bugs, and five scenarios in `tests/scenarios` now guard them.

## The start of a run moved past frames that were owed

The merge trusts the reader when a run's first index rises, since that usually means that a later keyframe before the start has turned up. It skips to there with no gap. The index rose wrongly in two ways.

| Seeds | Cause |
| --- | --- |
| 9517 and 8100181, with `--blackouts` | Disks came back empty or old after the rings had wrapped. The missing stretch could then be dated only from the run's start, so it was called expired. The reader leaves out an expired stretch at the front of a run if the query begins after the horizon, but this one reached into the query |
| 3101141 | In a new era, a store named entries that had just come from a spool as the last before the query's start. The first index went from 0 to 316 and then 451, while the output was at 298. We did not trace why the store dated them so |

The reader now remembers the lowest index that any store has put within the query, and neither rule may pass it.
Making the merge name whatever it skips would have closed the account too, but it would not have fetched the frames that the nodes still had.
Going by the stretch's latest time would name frames from before the start whenever a camera had paused across it.

## A run vanished while the output was away

In 2005025, and in 9845 with `--blackouts`, the cursor had a place in a run of which no node had an entry or a manifest any more. The merge took that for a run that had been read to its end, and retired it in silence.

The listing now tells these runs apart. When the output retires such a run, or closes, it names the rest as `unavailable`, or as `expired` if its place is behind the horizon.
It does not say `lost`, which needs proof. It does not name them at once, since the run's machine may yet come back with its manifest.

## What still fails

- 9845 also had a second run, which every disk and its machine forgot. That has [its own entry](bugs/wiped-disks-hid-whole-runs.md).
- In 9237 with `--blackouts`, a replay went past a machine that had been silent since all nodes restarted, and the machine then returned with its spool. In the shrunk show, 15 frames of one camera and 11 of another were `late`. That is the assumption about replays in the manual, which the checker does not know.
- In 2003220 the output is right. A machine that is cut off loses power, and the checker counts its spool as saved, since it is due to return. It is then killed for good before it does. When that kill lasts 5 s instead, all 1,680 frames arrive. We left the checker as it is.
