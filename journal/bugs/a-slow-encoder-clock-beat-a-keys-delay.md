# A slow clock in an encoder gave a delayed key its pictures early

## Found by
A model that used the product for a day of replays.

## How it showed
With `ingest --time-from pts` and an encoder whose clock was 10 s slow, a key with a least delay of 20 s got pictures that were 10 s old.

## Cause
Stores counted the delay from a frame's capture time. A slow clock looks just like a slow encoder, so that time was the encoder's word. An overstated declared delay and a guessed time did the same.

## Fix
Unless its basis is `measured`, a frame's delay counts from when its agent had it, which its header already stated.
A store's index has no ages, so it can list an entry that a fetch then refuses. `FetchEnded` now says that this is why, and the reader calls those entries `pending` and asks again with its other refusals, each second.

## Test
`FairPlay.AnotherClocksWordShortensNoDelay`.

## What was weighed
| Option | Verdict |
| --- | --- |
| Add 12 s, the most that `ingest` allows, to every key | It covers neither declared delays nor the libraries, and delays every honest camera. |
| Put ages in the indexes of rings, shelves and archives | Three stored formats would change. |
| Keep the fetch open until its entries are old enough | A delayed feed waits for whatever is listed, so one picture that was held through a still would stop every camera. |

## Cost
One field of a message and one set in the reader, with no new timer. A camera that really takes 10 s to arrive is 10 s later for such a key, and a feed must be set that much further behind.
