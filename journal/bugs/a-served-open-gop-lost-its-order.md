# `serve` sent H.264 with open GOPs that did not play after a gap

## Found by
A model that tested the clients.

## How it showed
After three restarts of an agent, ffmpeg dropped 21 pictures and stepped back twice.

## Cause
A slice has only the low bits of its order count, so after a gap a keyframe can seem older than the pictures before it.

## Fix
From that keyframe to the next IDR, every count is moved by one amount, so that it follows the last that was sent. The field has a fixed length, so nothing else moves.

## Test
`TsBatcher.AnOpenH264GopAfterAGapPlaysInItsPlace`.

## What was tried
Putting the keyframe just after the last picture left three damaged ones at each gap: ffmpeg makes up the references that it has missed, with counts that then lay among the new ones. So the step is as long as it can be.
Waiting for a keyframe whose count happens to fit can take for ever. Making it an IDR would change the length of its header, and the references of later pictures.

## Cost
Those pictures decode the same, but a few bits of each slice's header differ from the encoder's.
