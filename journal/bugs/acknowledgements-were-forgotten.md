# Frames on two disks were never acknowledged to their encoder

## Found by

A model that tested saving.

## How it showed

After more than 256 restarts of a camera in one cut, 1,344 frames were saved, and their encoder never heard so.

## Cause

An agent remembered 256 finished runs that were owed acknowledgements. That limit stood in for not knowing whether the frames could still be saved.

## Fix

It asks the outbox. A run is remembered for as long as some of its frames wait there and its encoder is connected.

## Test

`IntakeTest.AcknowledgementsComeHoweverManyRunsLater`.

## What was tried

Nothing else.

## Cost

About a kilobyte for each such run.
