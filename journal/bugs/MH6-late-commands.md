# MH6, MH9, MF6, MH7: a command took effect after its client was told of a failure

## Found by

The independent tests of partitions. A reading of the code added late `RecordSignOn` and `EndTicket` commands.

## Symptom

When a partition ended, a `TRUNCATE` (MH6) or `GRANT` (MH9) that had got 08007, or a `VACUUM` (MF6) or `setval` (MH7) that had got 57014, took effect and undid
later, confirmed work.

## Cause

1. The managers applied a coordinator's commands for an hour after its lease, and the coordinator kept new ones for its next lease.
2. Only a transaction's commit reported 08007. Every other wait for a command ended with the cancellation's own error.

## Fix

From cluster version 2, the channel skips everything between an expiry and `ResumeLease`, so no kind of command can be forgotten. Skipped commands stay unacknowledged, which tells
the coordinator which ones to fail. It repeats only barriers and reports. Finalization removes the registrations without a lease, whose coordinators expect the old rule.
A commit or client's command returns a `CommandFuture`, and `Cancellation.awaitFuture` and `ClusterReader.awaitReply` withdraw it or report 08007.

## Options that were rejected

- A refusal for each kind in the state machine needs exceptions for reports, or else an event that returns the command with its SQL texts.
- A version in the guard of a single `TRUNCATE` covers one kind, and lets a feed starve it.
- An automatic repeat of the refused statement could run it after its client has gone.

## Test

`LateCommandTest`, `DroppedCommandTest`, and the simulator's `LateCommandChecker` with the planted bug `COMMIT_WITHOUT_LEASE`.

## Cost

A schema change or command that is under way when its coordinator's lease expires gets 40001, as writes already did. It used to succeed late.
