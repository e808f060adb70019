# Verdicts that judged nothing

## The problem

A frame was timely only if it left its encoder 120 ms before it was due. Below a delay of about 130 ms no frame could be, so the verdict said "every promise held", "picture freeze 0.0 ms" and "on air 100%" while pictures were missing.
Six shows hid something in this way. Each followed the checker's written rules.

| Show | What the verdict hid | What it says now |
| --- | --- | --- |
| Cameras of 250 Mbps at a delay of 100 ms | 10.9% of frames missing, and none judged | It fails, as no live frame was judged |
| A site 140 ms away at a delay of 200 ms | 3.1% missing, and none judged | The same |
| `scenarios/low-delay.toml` | Only 3% of frames were judged | The count and share that were judged. The file now sets `timely_ms = 95`. |
| A machine whose declared asymmetry is too wide to lock | None of its frames went live | The first line counts them, and `longest hole` names the camera |
| Three of five seats die for good | The show went dark after 78 s | The same |
| Two disks are lost before a replay | "Recorded 100%" and no gap frames | The first line counts them, and the `lost` gaps are listed |

We expected the last to be an excuse like the others. It was not. With two nodes down the checker could not place the replay's `add` in true time, so it took the subscription to begin at each camera's first released frame.
The frames that were lost before it had never been "subscribed".

## The options

| Option | Verdict |
| --- | --- |
| Scale the margin with the delay | No. The product would be judged by a margin that nobody chose. |
| `timely_ms` in the scenario, and no timely frame is a failure | Chosen. |
| Fail any show in which a subscribed frame did not arrive | No. An encoder that buffers 2 s is never live by design, and users rehearse such shows. The first line says it instead. |
| Add more cases to the tallies inside `CameraAudit` | No. They share its idea of a subscription, which is where the last case hid. |
| A counter of its own, `Arrivals`, which knows no faults and starts from what the application asked for | Chosen. It is 70 lines. |

## What it cost

32 of the 356 regression scenarios, and one test of load, had live outputs and no timely frame. The shrinker had cut them down to late cameras or constant faults, to guard marks, gaps and reasons.
They now say `needs_timely_frames = false`, and every check that they had still applies. Even with that key, the first line never says "every promise held".
The explorer sets it too, and counts such shows as the rare path `no_live_frame_was_judged`.

The check of a `late` gap's reason uses the smaller of `timely_ms` and 120 ms, so a scenario that owes fewer frames cannot make a false reason true.
