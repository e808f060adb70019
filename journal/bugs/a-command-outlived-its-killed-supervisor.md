# A command that was starting could outlive its killed agent or gateway

## Found by

CI, where `test_an_encoder_that_writes_to_a_pipe_outlasts_the_agent` failed once under the sanitizers, after passing every earlier run.

## How it showed

An agent was killed just after it had started a camera's `ingest`, which then ran on for good. Beside the next agent's, it would take half of the pipe's bytes. A gateway's `record` would keep its folder locked.
Killing a sanitized agent while four commands started left orphans in 1 of 60 tries. A release build left none in 40.

## Cause

The command asks for a signal at its parent's death, and then looked for a hang-up on its socket, in case the parent had died before that. But a process with several threads can hand its children on
before its last thread has closed its sockets, since that thread frees the memory first. In between, there is neither a signal nor a hang-up. The sanitizers' large address space widens that moment.

## Fix

It compares its parent with the process that made the socket.

## Test

`Supervision.ACommandThatHasAnotherParentByNowDoesNotStart`.

## What was tried

A reused process number, which would have made the test wrong, was the first guess. The orphans were real, and asleep in `poll`. The order in which the kernel ends a process was reasoned out, not traced.

## Cost

None.
