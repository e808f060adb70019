# A cursor that a Python signal's handler took skipped a group

## Found by

A model that tested the libraries.

## How it showed

A handler called `cursor()` and raised. With under 1% of signals, that cursor was after a group that the program never got.

## Cause

A group counted as given from inside the subscriber's lock. Python runs handlers after each call, and releasing the lock is one.

## Fix

A thread claims the group under the lock, and it counts as given only in the statement before the return. Until then a handler's `cursor()` is before it, and `last()` takes it in.

## Test

`test_a_handlers_cursor_is_never_after_a_group_that_the_program_has_yet_to_get`, which takes a cursor after every call inside `next()`.

## What was tried

Claiming the group outside the lock was rejected, since two threads could then both get it.

## Cost

None.
