# A relay never opened its UDP port

## Found by

Following the page on sites, from the packages, with relays on addresses beyond loopback.

## How it showed

Status said that UDP was blocked between each output and both relays, and `check` failed, with no firewall anywhere. Live frames went by TCP, which holds only on a clean path.

## Cause

The side that accepts a lane learns its peer's port from the first packet, which comes to the UDP socket at its listening port. A node has that socket for its clock probes, and a relay had none.
The simulator's lanes need no such socket, and the tests of real relays ran on loopback, where there are no lanes. Drills and the check from outside held by TCP, and neither asks how the frames came.

## Fix

A relay opens a UDP socket at each of its addresses.

## Test

`RelayOnItsOwnMachineTest`, which fails on the earlier build.
