# An empty disk is not a new cluster

## Problem

Only the data disks remembered the members and the eras. Seats that had all lost them began afresh, and seven known issues followed from that. They forgot an added node, waited for a retired one, began below an output's time, or used a forgotten era's number. A complete output that was cut off gave no gap, and `finish` passed over a dead machine.

## Options

| Option | Verdict |
| --- | --- |
| A command that formats a new cluster | Safe, but the quick start would need it. `may_found = false` is that rule for those who want it. |
| Agents keep the members in their data folders | Declined earlier: a later, smaller cluster would wait for nodes that are long gone. |
| Random numbers for eras | They are ordered, and are stored in headers and instants. |
| A copy beside each node's key (kept) | The key outlasts the data folder, or the node could not start. |
| That copy holds only the highest era | A wipe would then look like one with an agent in touch, whose jumps have only stand-ins. With the whole map of the day it looks like any blackout, so that was kept. |
| The copy gives back the disk's vote | Key folders are restored from backups too. It only adds knowledge, and the disk is admitted again. |
| The history's id in each run's manifest | Only complete outputs read those. Live outputs and files would still have taken the frames, so the agent disowns them before they leave. |

## How it works

**The keepsake** has the charter, the succession, the members, the map of the day and the skips. It is written after the facts, so a crash never makes a disk look rolled back. A disk that lacks its last era or its charter takes them from it.
The recalled charter lists only the seats' disks. With all of them, one dead node that had no seat would have stopped every election.
No ring then says how far the last era came, so the new one begins above where the map of the day puts the present.

**A history** has a random id. A conductor draws a new one when it cannot continue the time, and two members in touch have empty or rolled-back disks. One whole disk is not enough, since its node may have been away during a take.
A cluster that an earlier release founded has no id until its first wipe. So going back and upgrading again looks like no loss.

**An era's start** tells two eras of one number apart. A store's Welcome lists them, so the agent knows before it sends a frame. Its note passes them to its successor.

**A second conductor** needs a machine that was rolled back with its keepsake. Nothing can prevent that, so a test measured what it costs. If both halves restarted in the same second, both began the same era, and 681 frames left out of order.
Numbers are now dealt by seat, and by whether that seat has changed hands. So they grow six times as fast, and a probe may tell of four times as many missed eras. Eight times let a stray datagram of all ones begin an era.
Two later holders of one seat still share their numbers, and collide once in 255 times if both lead.

The rolled-back half also called a show safe that ran only on the other half. `finish` now waits for a seat that no node has heard since it started, unless some machine has run there since.

## What failed

- The first version recalled a charter with no disk number. After a second restart, that passed for an earlier release's disk, which counts as admitted. Three of five seats then had a vote that nobody counted, and 1 of 400 drawn shows had no conductor.
- A vacancy counted only by an admitted seat's charter, so wiped seats still waited for the retired one.
- The two silent losses that were blamed on lost disks were the outputs' own. A keepsake would only have hidden them, so they were fixed without one, and half of the drawn shows have none.

## Cost

After the data folders are cleared on purpose, `finish` needs `--show` or `--accept-losses` once, and added nodes are awaited until the keepsakes are deleted too. The key folder is written once a minute at most in a steady show.

## Tests

`Keepsakes.*`, `LostDisks.*`, `RolledBackMachine.*`, `SecondFirstEra*` and `Note.SoHasOneThatWasCutOff`.
