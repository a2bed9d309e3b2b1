# A forced recovery did not start with outdated `--managers`

## Found by

Replacing all three managers as the manual says, and then following its steps for a forced recovery from the newest one.

## Symptom

The cluster did not start. The managers logged that they could not found a group with each other, which was not the cause.

## Cause

An empty manager adopts a later generation only from an address in its option, and the options of the two older managers did not list the newest.

## Fix

That rule stays: a manager of another recovered cluster could otherwise raise the generation, and the managers of the right cluster would exit when they saw it.
The empty manager now logs which address to add, and the manual and `gangway recover` say which list it needs. The other warning, which a leader also logged for
every added manager, appears only while a manager waits for the others.

## Test

`ManagerChangeTest.growsFromOneUnderLoadDropsTheFounderAndRecoversByForce` expects the new warning.
