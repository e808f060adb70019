# A paused agent misaligned a camera with a declared delay

## Found by

A model that tested time.

## How it showed

An agent was stopped for 60 s. One or two frames then went out as aligned, 12 to 29 ms from their true time.

## Cause

A declared delay describes the quickest hand-over, which loosens by one part in 2,000 to follow drift. After 60 s, a frame that had waited 30 ms in the socket passed for the quickest, and claimed 0.5 ms.

## Fix

After a silence, a frame's bound also reaches as early as the hand-over from before the silence allows, until the new one has stopped improving for 500 ms.

## Test

`WhateverTheDrift/Pause.OfTheAgentMisplacesNoFrameUnderADeclaredDelay`.

## What was tried

Stopping the loosening during the pause is not enough: a timeline that runs 200 ppm fast lets a frame that waited 12 ms pass all the same.

## Cost

After a pause of over about 6 s, such a camera is `unsynced` for a further 500 ms. The frames of the pause from 6 s on were `unsynced` already, and stay so.
