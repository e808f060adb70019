# `check --cameras` counted tracks of sound

## Found by

A model that tested the operator's tools.

## How it showed

With one camera and its sound on air, `check --cameras 2` said "Ready for the show". A show of 240 would have passed at 120.

## Cause

Each track of sound travels as a camera of its own, and every name on air was counted.

## Fix

Tracks count under their camera's name. Sound alone still counts as one. Status had two readings of such names, and now has one.

## Test

`Preshow.ACamerasSoundIsNoFurtherCamera`.

## What was tried

Leaving out every name that ends in `.audio` would have failed a show with a commentary feed.

## Cost

A script that allowed for the sound must give the true number.
