# One late frame made its whole chapter late

## Found by

Running every scenario with small chapters that are shelved after 2 s. It was a known fault, which nobody had traced.

## How it showed

An output that was cut off for 90 s called 374 frames `late`, though they had been saved in time. With real chapters it takes an absence of over 3 minutes.

## Cause

A shelf keeps one arrival age for each passage of a camera, the worst. A few frames that did come late put the blame for all the others on the camera.

## Fix

A passage ends where the ages in it would differ by more than 200 ms, up to 16 times for each camera in a chapter.

## Test

`ChaptersTest.OneLateFrameDoesNotMakeItsWholeChapterLate`. With chapters of one segment, 341 of 342 scenarios and sweeps passed before, and the last one does now.

## What was tried

Parting at one threshold would not do, since each output has its own delay.

## Cost

A digest has more passages after a fault. A camera whose delay keeps swinging still has the rest of its chapter judged by its worst frame.
