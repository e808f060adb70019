# A live output with `keep_unaligned` got none of a distant camera's frames

## Found by

A model that tested the libraries.

## How it showed

A machine 40 ms away gave such an output only `unsynced` gaps.

## Cause

It kept only frames with a basis, and a clock that cannot be certified has none, though its bound is true.

## Fix

It also keeps those whose bound is under a second, as `decode_rough` does. A guess is still left out.

## Test

`RoughClock.ALiveOutputThatKeepsUnalignedFramesGetsThemButNoGuess`.

## What was tried

Replays still place no rough frames, which `replay_lacks_a_rough_camera` shows.

## Cost

None.
