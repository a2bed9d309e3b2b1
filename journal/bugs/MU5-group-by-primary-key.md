# MU5: `GROUP BY` a primary key allows no other column (open)

## Found by

An independent test of 0.6.0.

## Symptom

`SELECT c.name, sum(amount) … GROUP BY c.customer_id` gets 42803, although `customer_id` is the primary key. PostgreSQL accepts it.

## Cause

The analyzer derives no functional dependency from a key.

## Fix

None was built. A view that relies on the key would also have to block the key's removal.

## Test

`SqlDifferenceTest.selectsOtherColumnsWithAGroupedPrimaryKey` is expected to fail.

## Cost

None.
