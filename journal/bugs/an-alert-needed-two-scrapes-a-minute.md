# `OutputLosingFrames` did not fire at Prometheus's default interval

## Found by
A model that checked what the product assumes of other programs.

## How it showed
In `promtool`, a counter that rose by 600 a minute gave no alert.

## Cause
`increase` needs two samples, and its range of one minute had one.

## Fix
The range is three minutes.

## Test
`tests/page/alerts_test.yml`.

## Cost
The alert clears two minutes later.
