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
| `init` dates the cluster in every node's key, and seats may found one for a day | Built first. Alone, it left the whole first day open, which for a one-day show is all of it. |
| The permit never leaves the folder that `init` wrote, and nodes elsewhere wait for `begin` | Built second, in ca5abfe63. It closed the case for every cluster with keys. But each first install on several machines needed one more command, and a script that only waits for `/readyz` hung. Every user would pay for a case that needs all seats to lose two folders each. |
| **The date stays, and the permit is withdrawn from the keys once the cluster is seen running** | Kept. A first install needs nothing new. |

## How it works

A node's key has the day of `init`. Whoever sees the cluster running appends a line to the node keys in its own folder, and to that folder's record, from which later keys take it. Nodes do so, and so do `status`, `check`, `finish`, `drain`, `promote`, `dismiss` and `key issue` for a node.
The manual runs `check` before a show, and a node is added with `key issue` or retired with `drain`. So the keys from which a machine is rebuilt have almost always heard.

The line is appended, and the file is not replaced, since root's `status` would otherwise take a key away from its owner. `key issue` looks first, and does not simply withdraw, since keys are issued before a first start too.
We first thought of the secret's own time of writing as the date, but a restored key folder is young just when all the machines are being replaced. That serves only for keys of earlier releases, on the machine that ran `init`.

`framealign begin` is the order for a late first start. It replaced a flag of `node`, which was awkward under systemd and dangerous if it was left there. It refuses keys that have had a cluster, unless it is given `--afresh`.
A promotion of such seats begins a history that follows a wipe, so `finish` then asks for `--show` or `--accept-losses`.

## What is left

A copy of the keys from before the news, on the first day, has the same bytes as a new cluster's. The default there is not the safe one, so it is [a known issue](../docs/known-issues.md) and not an assumption. So is a cluster with no keys.
For that, we weighed a keepsake in the user's home. Every script that makes a fresh cluster on the same ports would then be told of a wipe, and would wait for nodes of its last run.

## What failed

The test on real processes found that `promote` refused such seats, as a majority that would soon elect. So the old advice for `may_found = false` had needed `--force`. The simulated test sends the order straight to the node. Status also said that the election would take seconds.

## Cost

A first start that comes over a day after `init` needs one command. Seats with no keepsake that all lose their disks on air wait for an operator, where they used to go on. `check` warns of such a node.

## Tests

`test_founding.py` has the defaults, on real processes. `Keepsakes.*` and `BlankDisks.SeatsThatAreCutOffFromTheirHeirs...` have what the seats then do.
