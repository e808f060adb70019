# Who may found a cluster

## Problem

Seats whose machines were all replaced have the bytes of a new cluster: settings and a key. By default they began one. They forgot added nodes and earlier machines, so `finish` could say safe, and they could conduct beside the heirs of their seats. `may_found = false` forbade that, but it was off.

## Options

Only a person, a clock or somebody else's memory can tell the two cases apart.

| Option | Verdict |
| --- | --- |
| A first start needs an order, as in etcd or CockroachDB | Always safe, but every script that follows the last release's manual would hang. |
| `init` writes a permit, and the first start uses it up | A machine is rebuilt from the files that `init` wrote, so the permit comes back with it. |
| The first start leaves a mark beside the settings | That is the disk of the keepsake. |
| Agents remember | They do, but the case has none running. |
| `init` dates the cluster in every node's key (kept) | The key is the one file that a rebuilt machine must have. Seats may found a cluster for a day, and later need an order. |

A key that is issued later carries the same date, from the key folder's records. We first thought of the secret's own time of writing, but a restored key folder is young just when all the machines are being replaced. That serves only for keys of earlier releases, on the machine that ran `init`.

A promotion of such seats begins a history that follows a wipe, so `finish` then asks for `--show` or `--accept-losses`. `--new-cluster` is the order for a late first start.

## What failed

The test on real processes found that `promote` refused such seats, as a majority that would soon elect. So the old advice for `may_found = false` had needed `--force`. The simulated test sends the order straight to the node. Status also said that the election would take seconds.

## Cost

A first start that comes over a day after `init` needs one flag. Seats with no keepsake that all lose their disks on air now wait for an operator, where they used to go on. `check` warns of such a node.
The day of `init`, and clusters with no keys, keep the old risk.
