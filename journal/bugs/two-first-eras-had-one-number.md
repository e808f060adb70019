# A cluster that lost every disk began era 1 again

## Found by

A model that tested clocks and eras.

## How it showed

A machine that was cut off meanwhile went on with the old era 1. Its backlog shared groups with the new one's frames, and 67 to 90 groups were 16.7 ms wide.

## Cause

Every first era was numbered 1.

## Fix

A first era takes one of 124 numbers below 1,000, by the second in which it begins, and branches skip those. Outputs refuse frames of another first era, or of a lower one, within its stretch. A clock that is offered a second first era ends it, as it did when its own was begun again.

## Test

`SecondFirstEra.TakesNoFrameOfAMachineThatWentOnWithTheForgottenTime`.

## What was tried

It was first numbered like an era that jumps, which has 255 numbers. Conductors then stood in for a skip that never was, and a replay refused the new era's own frames. Clocks took a higher first era for a branch, and `lone-seat-begins-its-era-again` released frames 1,668 ms old.

## Cost

Status no longer shows era 1 for a new cluster. The two numbers are still equal 1 time in 124, and a higher branch of the forgotten era is not refused. No format changes.

## When the two numbers are equal

`DISABLED_OfTheSameNumber/SecondFirstEra` begins the two eras 124 s apart, and all 500 frames of the cut then join groups.

A run's id holds the moment at which its camera got its name, so we had outputs refuse a first era's frames from runs that are older than that era. That test then passed.
But an agent that starts before a new cluster's nodes numbers its run by the time of day, and keeps that run. Started 30 s early, it got no frame to a live output. That is plain use, so the change was undone.
A cure needs frames or manifests that name their era's start, and not only its number.
