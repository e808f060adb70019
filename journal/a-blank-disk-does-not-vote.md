# A blank disk does not vote

## Problem

Seat c was replaced at another address. Then a and the old c were cut off from b and the new c, and a was wiped. Both sides had two of three seats, and both conducted.
To a and the old c this looks just like one seat wiped while another is down, so no rule can allow that case and forbid this one.

## Options

| Option | Verdict |
| --- | --- |
| A replicated log of members | It is unsafe with wiped disks too, and needs this same rule on top. |
| Let a majority of blank seats form a cluster | It keeps a first start without one seat. But wipe the old c too, and there are two conductors again. |
| Only all-blank seats form one, and anything else needs `promote` | Safe, but two disks that are replaced together would need an order, though every seat is there. |
| A blank disk votes once it is admitted, or while every seat is present (kept) | With every seat present, a rival majority needs two more nodes under taken names. |

## How it works

Each disk draws a number when it finds none. The conductor writes a *charter* with each member's disk, the seats and the protocol in use, and every node keeps it. Beacons say which version a node has, and which is on its disk.
A disk is admitted once a majority of the *other* seats has a charter on disk that lists it, so any later majority includes a seat that refuses the disk before it. A seat backs no candidate with an older charter than its own.
A blank seat has none, so it goes by the highest that any seat has. Without that it would back the old c whenever it heard all three names.

A charter that is written with no admitted majority, at a first start or after `promote`, needs no witnesses. Otherwise a cluster with a retired seat could never admit a wiped one.
A disk of an earlier release that remembers its members counts as admitted.

The rules on addresses stay, since a cloned disk has its original's number. Heirs still spread by beacons.

## Cost

A new cluster needs all of its seats, or `promote`. One of three seats wiped while another is away leaves no conductor until that one is back. 2 of 300 `--blackouts` shows met that, and the checker now counts it as two faults.

## Tests

`BlankDisks.*`, on ten seeds each.
