# `export` guessed a file's rate, and which source was on air

## Found by

Models that tried a show day, and that checked the formats.

## How it showed

A 60 fps camera whose file began at 30 was up to 483 ms out of step, or was left out with an exit code of 0. A clip of sound was misplaced unless its camera ran at 60. After `on-air`, a destination stayed on the first source. Anamorphic and interlaced files were described as square and progressive.

## Cause

Each was a guess at something that the folder states or could state: the rate from the commonest step between pictures, and the source from which file covered most of a take.

## Fix

The timecode's track gives the rate, and the steps only tell 23.976 from 24. Sound states its rate in its description. A take is split wherever `on-air.tsv` changes source. The first picture's header gives the fields. A side file that cannot be read is an error, and a file that is left out makes the exit code 1.

FCPXML now also tells the editor not to change the speed of a camera with another rate. That rests on the DTD's default, since no editor was at hand.

## Test

`ExportedFolder.*`, and the end of `test_export.py`.

## Cost

One picture is read from each file.
