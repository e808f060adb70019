# Leaving another store the time to stand in

## Problem

Two cameras of 250 Mbps on a gigabit link, at a delay of three round trips and 160 ms, lost a GOP when a node died. At 60 ms and 5% loss they always did.
[Parity on the last two rounds of repair](lanes-that-share-a-link.md#stores-at-one-output) had saved no show, and we had called it a lack of room.

We printed each lane's window, pace and losses beside each fetch, in the simulator. A frame of 350 packets always loses some, so every frame waited one to three round trips for repairs. That was in time while its node lived.
When it died, nine frames of each camera had come but for a few packets, and all had to be fetched whole, and then repaired in their turn. The lane had worked to a frame's deadline. The output needs the frame sooner, by the time that it takes to turn to another store.

## Each change

Cells are seeds in which any frame did not arrive. The builds and seeds differ between rows, so each row gives its own starting point.

| Change | 20 ms, 1%, a buffer of 1 ms | 20 ms, 5% | 60 ms, 1% | 60 ms, 5% |
| --- | --- | --- | --- | --- |
| cd358aed, of 30 | 4 | 5 | 2 | 30 |
| The output leaves later frames to a source that still owes it fetched ones, of 16 | 1, then 1 | 3, then 3 | 4, then 4 | 16, then 16 |
| With that, **a store sends parity once another would lack 100 ms and three round trips**, of 16 | 1, then 4 | 3, then 1 | 4, then 0 | 16, then 1 |
| The first row's rule again, now that there is parity, of 30 | 5, then 5 | 1, then 1 | 0 | 3, then 2 |
| Loss must be 4.5 deviations over the usual to pass for an overflow, not 3, of 30 | 5, then 3 | 1, then 1 | 0 | 2, then 1 |
| A lane that only probes is not idle, of 30 | 4, then 2 | 4, then 0 | 0 | 1, then 1 |
| As built, of 30 | 1 | 2 | 0 | 4 |

Only the parity's gain is beyond doubt. The others mend faults that the traces showed, and each is within chance here.
A fast lane judges 300 samples a second, so chance passed for an overflow every few seconds, and each stopped the parity for 600 ms. A source that waited 13 ms for its window was taken for idle, and second copies then filled the link.

Parity costs about a tenth more bytes at 1% loss and a quarter at 5%, by its own formula. At the default delay no path up to 100 ms needs it.

## What failed

| Attempt | Result |
| --- | --- |
| Parity even just after an overflow | No gain |
| A pace of at most 1.1 times the trains' rate behind a shallow buffer | One or two seeds in 30 were saved. On a link of 22 Mbps, a short output's trials then found too little room: 6 of 18 seeds failed, and 3 without it. |
| 4.5 deviations on slow lanes too | With the last, 10 of those 18 failed. Their samples are few and small, so real overflows passed for the usual loss. |
| Counting probes as data for every purpose | Not kept. A store that cannot hear its output probes for ever, and would never seem silent. |

That small link now fails 11 of 150 seeds, and failed 6 before. We could not tell that from chance.

## Over real packets

Thirteen paths with distance, loss, outages, shallow buffers and dark nodes ran once each before these changes, eight or six at a time on seven cores. None withheld a frame, and the longest freeze was 8.2 ms.
On the fourteenth, a link of 100 Mbps for 16 cameras of 8, six cameras were shed. A second run showed the other ten unbroken.

Eight ran again after these changes, all at once on six cores. The three with shallow buffers then withheld a fifth to a third of their frames, and one had acknowledgements of 11 s. With two to four cores each, on the same seed, they withheld nothing.
So the known issue of shallow ports on busy cores stands. We still cannot say whether that is the product's fault or the test network's.

## What is left

Behind 1 ms of buffer, two stores that both send drive each other's pace down, since each then measures only its own slow trains. Both cameras also move between idle nodes several times a second to even their load, which sends frames twice.
