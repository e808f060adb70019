# Naming a camera's sound took it out of the recording

## Found by
A model that tested the media commands.

## How it showed
`record stage stage.audio` wrote none of the sound, called it `unknown_format`, and exited with 0.

## Cause
A named camera has the place of a picture, and the writer took only video there.

## Fix
Sound that is named beside its picture stays in that picture's file. Named alone, it gets a file of its own. `serve` gives it a program of its own.

## Test
`test_sound_may_be_named`.

## What was tried
Refusing such a name would be simpler, but status and keys call sound a camera.

## Cost
None.
