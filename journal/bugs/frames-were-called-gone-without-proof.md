# Frames were called `lost` or `expired` without proof

Models that tested the core and reviewed the design found these. A complete output never takes such a gap back, so each cost it frames that were saved.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A backlog was `lost` after a link flapped, or after a blackout | Its newest frames had reached the disks before their manifest. After 10 s the reader took the run for an earlier release's. | The run is `pending` until each silent machine whose key allows the camera has listed past it. If no node knows its machine at all, a complete output still waits, since its headers show that it is no old run. |
| A recorder that was cut off while nodes joined called their frames `lost` | It asked only the members of its own, older view. | Inventories name their node's members, and nothing is ruled out until the reader knows them all. |
| Frames were `expired` while a restarting node had them | One ring's horizon spoke for all. | They are `unavailable`. Only a replay calls them `expired`, if the silent ring had passed them too, or fell silent before them. |
| A replay named no gap for two lost disks | The hole began before the horizon, so all of it was left out as older than the query. | A hole is split at the horizon, and left out only if nothing shows that it reaches the query. |

## Lost disks, or a still

A hole that runs from before the horizon up to a much later frame may also be an expired run that ended in a still. Stores now say how far they have overwritten each run, which tells the two apart.
A store forgets that when it restarts. The hole is then split only if its frames came at the pace of those that are held, and is otherwise named whole as `expired`.

Our first version remembered where it had split a hole. The rest then no longer had the camera's pace, and turned from `lost` to `expired` at the next review.

## Tests

`tests/ledger/proof_test.cpp`, and the scenario `backlog-overwrites-what-a-silent-node-has`.

## Cost

- While a node is away, a replay from before the others' history waits for it, until it has been silent for a patience or the rings are about to overwrite more.
- A recording's overwritten frames stay `unavailable` until that node returns or is removed.
- `Inventory` and `RunHolding` each gained a field at the end.
