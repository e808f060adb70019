# An added camera was forgotten, or began 17 s late

## Found by

A model that tested the clients.

## How it showed

A recorder swapped cameras, stored its cursor, and had neither camera after resuming. A gateway's replay that cut to another angle 22 s back went on at the present, with no gap for the 17 s between.

## Cause

`drop_camera` acted at once, while `add_camera` waited for the next tick. A cursor left that queue out. A complete output that was left with no camera for one group took nothing to be holding it back,
and jumped to 4.5 s before the present.

## Fix

A cursor includes the cameras that are waiting to be added. A complete output adds them before it seals another group. One that has dropped all its cameras goes on at the pace of real time from where it is.

## Test

`CompleteOutput.ACursorHasTheCameraThatWasJustAdded` and `KeepsItsPlaceWhileItHasNoCamera`.

## What was tried

Subscribing inside `add_camera` was dropped: a live output that has just resumed has no clock yet, and would begin the camera as far back as its cursor. Adding before each seal alone leaves the jump for a
program that takes a group between its drop and its add.

## Cost

A complete output that is behind does not catch up while it has no cameras.
