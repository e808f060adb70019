# A reload with another format stopped a recording for good

## Found by
A model that tested the operator's tools.

## How it showed
`format` or `no_audio` was changed. The recorder was restarted, refused its own folder, and recorded nothing from then on.

## Cause
A folder holds one kind of file, and the show file's check looks only at the file.

## Fix
The gateway compares the file with its last good one, refuses it, and goes on recording.

## Test
`test_a_new_format_in_the_same_folder_is_refused_and_the_recording_goes_on`, which failed before the fix.

## What was tried
On paper: having `framealign show` look into the folder, so that `reload` itself fails. Then machines would disagree about one file.

## Cost
`reload` succeeds, and the refusal shows only in status and the log.
