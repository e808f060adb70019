# `fa_next` after `fa_last` never returned

## Found by

A model that tested the libraries and the gateway.

## How it showed

It waited out its timeout, or for ever. Straight after a resume, the last group also had no time of day.

## Cause

The subscriber did not know that its output was closed. The time of day comes with the view, which arrives only while the library's loop runs.

## Fix

`fa_next` then fails at once. Python's `next()` gives `None` at once, so a loop ends. `fa_last` waits up to 1 s for the first view.

## Test

`test_the_last_group_after_a_resume_has_its_time_of_day_and_ends_the_loop`.

## What was tried

An exception in Python was rejected. A signal's handler may call `last()` at any moment, and the program's next call would then raise.

## Cost

If no node answers in that second, the time of day is still 0.
