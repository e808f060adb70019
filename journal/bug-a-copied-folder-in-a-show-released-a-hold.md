# A copied folder in a show released its original's hold

## Found by
A model that tested the operator's tools.

## How it showed
`finish` said safe while the original lacked frames.

## Cause
Any other hold in `record.state` was taken for a former name's.

## Fix
Only a folder with the same inode releases it. A gateway ends the hold of a folder that was moved.

## Test
`test_a_copy_of_a_folder_leaves_the_originals_hold`.

## Cost
None.
