# Frames that a nameless agent had spooled were not sent while their camera ran

## Found by

A model that tested saving.

## How it showed

The next agent logged "saving 12936 frames", and sent none until the encoders stopped. Status showed nothing.

## Cause

Such frames get runs of their own, which cannot begin inside an open run. So the scan had to win a race with the name's grant, and with encoders connected it lost.

## Fix

An agent's tenure is now always odd, and the one below is kept for runs that must precede those that it has begun. The outbox takes entries at any place. Likewise, a spooled run above the agent's own no longer stays for the next agent: it is sent, and the agent asks for the name again.

## Test

`NamelessAgent.ItsFramesAreSentThoughTheCameraIsOnAirBeforeTheyAreFound` and `SpoolTest.OneWithALaterRunThanTheStoresRememberIsSentAndTheCameraGoesOn`.

## What was tried

Ending the live run at a keyframe was weighed. It would put old frames after newer ones in the log, whose times must not go back. Delaying the grant would keep cameras dark.

## Cost

A tenure has nine random bits, not ten.
