# Copies of a recording shared a hold

## Found by
A model that reviewed the design.

## How it showed
Two recorders ran from copies of one folder, and one crashed. The nodes kept nothing for it, and `finish` said safe.

## Cause
The hold's id is in `record.state`, and each recorder overruled the other for ever.

## Fix
A folder with another inode takes a new hold if its recorder has another name. Running namesakes part as complete outputs do.

## Test
`test_copies_of_a_folder_get_a_hold_each`.

## Cost
A folder that is moved to another disk and given another name leaves its old hold as it was. A copy that replaces a silent namesake still looks like a resume.
