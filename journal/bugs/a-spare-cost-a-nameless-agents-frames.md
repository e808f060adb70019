# A spare cost all the frames of an agent that had started cut off

## Found by

A model that tested saving.

## How it showed

An agent took frames for 8 s without a name, and died. A spare had the camera when the next one started, which gave the frames up. If the first agent lived until the link returned, it threw them away without counting them.

## Cause

Such frames got runs only from an agent that had the name.

## Fix

A tenure says when it began. Once the refusal is final, the frames that arrived before the other agent's tenure get runs in a tenure from their own time, and are saved as `unsynced`. It is never claimed, so it displaces nobody.
Later frames would have been refused if the agent had been in reach, and still are. Any pause since the last agent is believed here, or a machine that was off for 2 minutes would date them after the spare.

## Test

`SpareOfANamelessAgent`: the agent dies, is away for 3 minutes, or lives to be refused. Each reads both machines' frames from a replay.

## What was tried

Only on paper. The tenure just below the spare's is the spare's own, for its earlier runs, and a spare that has restarted has several. Moving all frames back to before the spare would put a wrongly named camera's pictures at the start of the show.

## Cost

None. An agent that lives to be refused keeps only what had reached its spool.
