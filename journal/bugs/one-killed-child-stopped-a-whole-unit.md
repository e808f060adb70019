# One child's death by the OOM killer would stop a whole agent or gateway

## Found by
A model that checked what the product assumes of other programs.

## How it showed
It was read in the units, and not run.

## Cause
systemd stops a unit when the kernel kills any of its processes for memory. The gateway was also not ordered after network mounts, on which it may record.

## Fix
`OOMPolicy=continue` in both, and `After=remote-fs.target` in the gateway's.

## Test
`tests/package/test_package.py` reads the packaged units. They were not run under systemd.

## Cost
At boot, the gateway waits for network mounts.
