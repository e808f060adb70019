# Sound with no picture was called missing

## Found by
A model that tested the operator's tools.

## How it showed
While `record commentary` wrote its file, the status said that no agent sends it, and `check` failed.

## Cause
Only `commentary.audio` exists, and the status looked for the bare name.

## Fix
A name is known if the output also takes its sound, and an agent sends that.

## Test
`Absence.SoundAloneAnswersToTheNameOfItsCamera`.

## Cost
None.
