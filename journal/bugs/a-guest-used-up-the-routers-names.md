# A reader's made-up names kept a router from every new camera

## Found by
A model that tested narrow keys and limits.

## How it showed
After 1,900 calls for cameras that did not exist, every route to a camera that the router had not yet had was refused.

## Cause
Each name took nine of the output's 16,384 places, and an output never forgets one.

## Fix
After 256 names, the router pulls a new one only once the ledger lists it, or if its own options name it.

## Test
`NameBudget.MadeUpNamesLeaveRoomForCamerasThatExist`.

## What was tried
Asking the ledger about every name is simpler, but a slow disk would then cost pictures.

## Cost
Past those 256, a camera that has only just started waits for its first saved frame.
