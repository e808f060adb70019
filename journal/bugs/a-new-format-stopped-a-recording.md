# A reload with another format stopped a recording for good

## Found by
A model that tested the operator's tools.

## How it showed
`format` or `no_audio` was changed. The recorder was restarted, refused its own folder, and recorded nothing from then on.

## Cause
A folder holds one kind of file, and the show file's check looks only at the file.

## Fix
The gateway refuses a file that would do this to a recording which has begun, and goes on recording.

## Test
`test_a_new_format_in_the_same_folder_is_refused_and_the_recording_goes_on`, which failed before the fix.

## What was tried
The first fix compared the file with the last good one. A model that tested it got a wrong format accepted while the recording was out of the show, and the right one was then refused for good. `test_a_wrong_format_that_was_taken_can_be_mended` fails on that version. The second spared only a recording that was not failing, so a wrong format got in during a recorder's restart, and the right one was refused after the gateway's. Another model found that, and `test_so_it_is_while_the_recorder_is_being_restarted` has it.

On paper: having `framealign show` look into the folder, so that `reload` itself fails. Then machines would disagree about one file.

## Cost
`reload` succeeds, and the refusal shows only in status and the log.
