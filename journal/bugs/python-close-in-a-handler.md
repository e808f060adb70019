# `close()` in a Python signal handler crashed the interpreter

## Found by

A model that tested the clients.

## How it showed

`signal.signal(SIGTERM, lambda *_: subscriber.close())` ended 20 of 20 programs with a segmentation fault.

## Cause

The handler runs on the thread that holds the subscriber's lock, which is re-entrant. It freed the subscriber, and the package then copied the group out of freed memory.

## Fix

A handle counts its uses, and a close in the middle of one frees it when that use ends. The interrupted call then says that it is closed. A handler that calls `next()` there gets an error, since that would overwrite the group.

## Test

`test_a_handler_may_save_the_cursor_and_close`, in `tests/operations/test_python_signals.py`.

## What was tried

Freeing the handle with its last reference would be shorter, but a traceback keeps references, and the goodbye would then come late.

`last()` was first refused in a handler too. A model that tested the fix showed that this broke programs which had worked. The library now gives the last group in a buffer of its own, and keeps the one before (`test_a_handler_may_take_the_last_group`).

## Cost

None.
