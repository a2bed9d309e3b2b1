# KS2: a forced recovery from a manager that was down for over 24 hours lacks files

## Found by

Reading the manual of 0.4.0.

## Symptom

Tables that were compacted, truncated or dropped while that manager was down give 58030, and need a backup.

## Cause

`RecoveryHorizon` stops counting a manager after 24 hours, and the workers then delete the files that only its log needs.

## Fix

Open, and not attempted. Without the limit, one absent manager would stop all reclamation until the workers' disks are full.
Pinning only the files of that manager's last state would bound the cost at one copy of the data.

## Test

`RecoveryHorizonTest.keepsTheFilesOfAManagerThatIsDownForLonger`, which is expected to fail.

## Cost

None.
