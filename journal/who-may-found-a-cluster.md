# Who may found a cluster

## Problem

Seats whose machines were all replaced have the bytes of a new cluster: settings and a key. By default they began one. They forgot added nodes and earlier machines, so `finish` could say safe, and they could conduct beside the heirs of their seats. `may_found = false` forbade that, but it was off.

## Options

Only a person, a clock or somebody else's memory can tell the two cases apart.

| Option | Verdict |
| --- | --- |
| Every first start needs an order, as in CockroachDB | Always safe, but the quick start would need it. |
| `init` writes a permit that is copied to the nodes, and the first start uses it up | A machine is rebuilt from the files that `init` wrote, so the permit comes back with it. |
| The first start leaves a mark beside the settings | That is the disk of the keepsake. |
| Agents remember | They do, but the case has none running. |
| `init` dates the cluster in every node's key, and seats may found one for a day | Built first. It left the whole first day open, which for a one-day show is all of it. And the same steps worked at a rehearsal and hung a day later. |
| Seats found a cluster at once, and the engineer's folder vouches for it later | A cluster that was wiped before anybody looked is vouched for by mistake, and the second conductor stays. |
| **The permit never leaves the folder that `init` wrote, and no cluster begins without spending it** | Kept. |

## How it works

`keys/cluster.new` names its own inode and time of birth, so no copy or backup of it is valid. Nodes whose keys are beside it may found a cluster, and delete it as soon as they have a time. That is the quick start.
For nodes elsewhere, `framealign begin` deletes it and then sends each seat an order. It is deleted first, so a crash between the two costs an `--afresh` and never a second founding. A script that rebuilds the machines and runs `begin` again is refused.

The last release's manual goes from starting the nodes to `check`, on the engineer's machine. So `check` gives the order too while the permit is valid, and those steps still work. `promote` does the same, for a first start with a seat missing.
A promotion with no permit begins a history that follows a wipe, so `finish` then asks for `--show` or `--accept-losses`.

## With no keys

There is no folder to hold a permit, and a node listens only on loopback. We weighed a keepsake in the user's home. Every script that makes a fresh cluster on the same ports would then be told of a wipe, and would wait for nodes of its last run.
So there a cluster is its data folders, and that is [an assumption](../docs/assumptions.md#seats).

## What failed

The test on real processes found that `promote` refused such seats, as a majority that would soon elect. So the old advice for `may_found = false` had needed `--force`. The simulated test sends the order straight to the node. Status also said that the election would take seconds.

## Cost

A script that copies the keys, starts the nodes and only waits for `/readyz` now waits for ever. The nodes' logs and status say what to run. Seats with no keepsake that all lose their disks on air wait for an operator, where they used to go on. `check` warns of such a node.
One duration and the date in the keys are gone, and so is `node --new-cluster`. There is one new command.

## Tests

`test_founding.py` has the defaults, on real processes. `Keepsakes.*` and `BlankDisks.SeatsThatAreCutOffFromTheirHeirs...` have what the seats then do.
