# Rings that refuse make a recorder skip spooled frames

## Found by

A model that tested the core.

## How it showed

With `when_full = "refuse"`, a complete output was away until the rings were full. As it caught up it called spooled frames `late`, with endless patience.

## Cause

It is told that its frames are about to be overwritten, which such a ring never does. But waiting does not help: newer frames take whatever room it frees, and leave none for those that it awaits.

## Fix

[A reserve, and reuse out of turn](../rings-that-refuse.md). Each attempt below came before that, and was taken out.

## Test

`RefusingRings.*`.

## What was tried

Each step was added to the ones before it. The ring tells the output to hurry only after 40 s without a write, or the two would wait for each other for good. It saves in order of capture, as a slow disk does, and keeps an eighth of itself for frames from before that line. The line stays until it has made up the time that it stood still.

These are the frames that were late or expired in virtual time, in a show of 15 MB/s:

| Rings | Backlog of 40 s: before | With all of that | Backlog of 100 s: before | With all of that |
| --- | --- | --- | --- | --- |
| 256 MiB | 35,675 | 15,666 | 45,704 | 32,512 |
| 512 MiB | 7,002 | 8,622 | 13,016 | 12,041 |
| 768 MiB | 529 | 0 | 8,595 | 9,684 |
| 1 GiB | 0 | 0 | 4,531 | 5,005 |
| 1.5 and 2 GiB | 0 | 0 | 0 | 0 |

So the loss takes a backlog that is about as long as the rings, or over half of it, and the changes gained too little for their risk. Giving the spare room only to the next second that the recorder needs changed nothing more.
Machines drain their spools at their own speeds, which a line in time does not hold together. They would have to be told where the recorder stands.

## Cost

None.
