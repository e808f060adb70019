# A test camera's HEVC depended on the heap

## Found by
`InAndOutPointsAreExactAndLiveFollowsAtOnce/OpenHevc`, which failed once in virtual time. 160 more runs on busy cores passed.

## How it showed
Live pictures from before any order had earlier pictures' numbers, so they passed for a replay.

## Cause
The test's own camera made a wrong stream, which the router passed on untouched. Its pictures are 64 pixels wide, which was one of x265's CTUs, and x265 3.5 then writes what depends on uninitialised memory. The place in x265 was not traced.
With `MALLOC_PERTURB_=36` the test failed 7 times of 7: the camera's 22nd frame had other bytes, and pictures 24 to 31 decoded as 16 to 19, twice. One more of 51 fill values changed the bytes, but not the numbers.

## A wrong guess
From reading, x265's lookahead thread seemed able to make the deck's encoder hold a picture back. Stalls put into its threads never did that in 32 runs.

## Fix
The test camera uses CTUs of 32, and so do the made streams of the media tests, which are as narrow. With all 255 fill values, the test then passes and its reader gets the same pictures, byte for byte. Valgrind still complains inside x265.

## Test
That test, with `MALLOC_PERTURB_=36`.

## Cost
One option, and nothing in the product.
