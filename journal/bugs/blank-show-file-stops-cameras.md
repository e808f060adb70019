# A show file of one line end stopped every camera

## Found by

A model that tested the guards.

## How it showed

`echo "$UNSET" > show.toml` and a reload: `framealign show` exited with 0, the agent retired its cameras, and status listed no problem. A file of 0 bytes was refused.

## Cause

"Empty" was tested as a size of 0. At a start, blank lines also passed for comments, which deleted the last good copy.

## Fix

A file of only white space, with or without a byte order mark, is empty. A show of nothing needs a comment, as the message always said.

## Test

`test_a_mistake_is_named_with_its_line_and_no_secret`, with five kinds of blank file.

## What was tried

Nothing else.

## Cost

None.
