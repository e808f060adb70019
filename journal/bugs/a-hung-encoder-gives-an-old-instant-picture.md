# A hung encoder gives an old instant picture

## Found by

A model that tested the libraries.

## How it showed

`instant_picture_of_a_hung_encoder`: a live output gets pictures that are over 10 s old in `to_decode`.

## Cause

An encoder that hangs and one whose picture is still both keep their camera open, and send nothing.

## Fix

None is possible, since a still needs that very picture. It joins no group, and keeps its own instant, so a program can see its age.

## Test

`SilenceTwins.AnEncoderThatHangsAndOneWhosePictureIsStill`.

## What was tried

A limit on age was weighed before, and would blank every slide.

## Cost

None.
