# A reader began inside a bundle

## How it showed

In 1 of 400 explored shows with racks, a recorder added a camera with B-frames while a whole rack was congested. It called a saved frame `source_ended`.

## Cause

The agent had changed stores in the middle of a bundle. A store that had only the bundle's end gave its own first entry as the bundle's start, and the reader takes the latest start that any store gives. So it never fetched the rest.

## Fix

A store that lacks the entry before says only that the bundle began at most 63 entries earlier. Nothing else was tried.

## Test

The scenario `camera-is-added-inside-a-split-bundle` failed before.
