# Keys that filled a node could not be revoked

## Found by

A model that tested the operator's tools.

## How it showed

A program that leaked links held 4,096 under each of two keys. `key revoke` failed at every node, with "this process already has 8192 connections".

## Cause

The limit was checked before the role.

## Fix

Admins and nodes get in past it, up to the limit for one key.

## Test

`AFullNode.StillTakesAnAdmin`.

## What was tried

Nothing else.

## Cost

A node can have more than 8,192 links.
