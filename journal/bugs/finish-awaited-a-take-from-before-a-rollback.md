# `finish` awaited a take from before a rollback

**Found by** exploring, and kept as a known issue. When the simulator began to run the real recorder, that scenario stopped failing and `recording-rewinds-past-old-disks-and-blackouts` began to. The stand-in had talked to the nodes before its recording started, which the command cannot.

## Cause
All nodes came back with old disks, and the agent was dead. So they no longer knew where a take had ended, and kept it for the recording. The recorder remembered the end, saw that the take was not its own, and did not mention it.

## Fix
Once a reader has lost its link to a node, it may know more than the nodes. From then on its hold also lists the earlier runs that it has ruled out, if they were cut short, or if their source has closed or is silent. A source that lives tells the nodes again by itself.

## Wrong guess
We first listed only the runs of closed sources. But a crashed take is ended by its successor's manifest, and that successor was silent and still open.

## Not chosen
- Listing every earlier run always. A manifest has up to 1,024, and a hold is sent each second.
- Comparing versions with each node that returns. It needs the whole catalog again at each reconnection.

## Test
`recorder-outlives-a-rollback.toml` is the known issue's scenario, with the recording started before the outage. It failed with 12 seeds of 12 before, and with none after.

## Cost
Ten lines and one flag.
