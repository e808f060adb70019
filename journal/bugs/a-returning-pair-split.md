# A returning genlocked pair split

## Found by
`sim --explore`, in 3 of 4,600 new seeds: 41025093 and 41039089 with `--edges`, and 41045078 with `--blackouts`. d271e5fb fails all three too.

## How it showed
In the first, one of two undeclared cameras at 240 fps was away for 10 s. About 6 s after its return, 17 exposures in a row left in two groups. The others were not shrunk.

## Likely cause
While one camera of the pair is away, nothing tells the other from a free-running camera of the same family, so the beat may follow that one. The pair's exposures then pass the middle between two ticks before the beat is back, and each camera rounds by itself. This was read from the code, and not traced.

## What was tried
The fixes of [joining across rates](undeclared-genlock-split-across-rates.md) change none of the three, nor `exposure_splits_after_a_break`. No other fix was tried.

## Test
`returning_pair_splits`, which is expected to fail.
