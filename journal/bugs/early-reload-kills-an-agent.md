# A reload killed an agent or a gateway that was starting

## Found by

A model that tested the operator's tools.

## How it showed

SIGHUP in the first 20 ms ended the process, 6 times of 6. systemd takes that for a clean exit, so `restart` and then `reload` would have left a machine's cameras off.

## Cause

The handler was installed with the show's runner, after the settings, the keys and the spool had been opened.

## Fix

The signal is ignored from the moment that the subcommand is known. That loses no reload, since the show file is read after the handler is installed. The units also restart a process that SIGHUP has killed, for the time before `main`.

## Test

`test_a_reload_while_an_agent_or_a_gateway_reads_its_settings_does_not_kill_it`.

## What was tried

The units have not been run under systemd.

## Cost

None.
