# A copied folder in a show released its original's hold

## Found by
A model that tested the operator's tools.

## How it showed
`finish` said safe while the original lacked frames.

## Cause
Any other hold in `record.state` was taken for a former name's.

## Fix
Only a folder with the same inode, or a recording of the same name, releases it. The first fix went by the inode alone, and a model that tested it showed that a folder carried to a spare then left its hold open.

## Test
`test_a_copy_of_a_folder_leaves_the_originals_hold`, and `test_but_a_folder_that_is_carried_over_under_its_name_leaves_none`.

## Cost
None.
