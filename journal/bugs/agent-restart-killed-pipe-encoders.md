# An agent's restart ended the encoders that write to its named pipes

## Found by

A model that tested the operator's tools.

## How it showed

The agent was killed, and was back a second later. The ffmpeg that fed a camera's pipe had exited on a broken pipe, so the camera never came back.

## Cause

Only the agent and its `ingest` held the pipe's other end, and they go together.

## Fix

For each pipe whose encoder is not the agent's own, a shell holds that end until 30 s after the agent has gone. The encoder writes on until the pipe is full, and then waits. The unit's `KillMode` is `process`, or systemd would end that shell too. Everything else that an agent runs already ends with it.

## Test

`test_an_encoder_that_writes_to_a_pipe_outlasts_the_agent`.

## What was tried

systemd's store of descriptors was weighed, and would not help an agent that is run in any other way. The changed unit has not been run under systemd.

## Cost

One idle shell for each such camera, which stays for 30 s after the agent.
