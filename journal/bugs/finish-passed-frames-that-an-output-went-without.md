# `finish` said safe for an output that had gone without saved frames

A model that tested the libraries saw `finish` say safe after a recorder had named hundreds of saved frames as `late` or `unavailable`.

The output's hold listed only frames that were gone from the cluster. It now also lists those that it gave up, unless `keep_unaligned` gave them, so `finish` fails until `--accept-losses`.
They are listed as `dropped`. A new kind of loss would say more, but the last release calls a hold with an unknown kind damaged.

`Forgetting.FramesThatCameAfterItsPatienceCountAsMissedUnlessItKeptThem` tests it. No format changed.
