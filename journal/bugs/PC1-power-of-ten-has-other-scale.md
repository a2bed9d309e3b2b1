# PC1: a `power` of numerics that is a power of ten had another scale

- **Found by** the independent comparison with PostgreSQL.
- **Symptom.** `power(1e22, 0.5)` had one trailing zero fewer than in PostgreSQL. The value was equal.
- **Cause.** The scale follows from the truncated decimal logarithm of the result. PostgreSQL computes it from logarithms that it rounds to about 8 digits, which can put it just below an integer.
- **Fix.** `NumericPowers` rounds in the same way if its own estimate is near an integer, and the exponent is no 32-bit integer.
- **Test.** `numeric_powers.slt`, which also runs on PostgreSQL.
- **Check.** Of 7,260 powers at or near powers of ten, 208 differed from PostgreSQL in 0.6.0. Now five do, each only in the last digit of a near tie.
- **Cost.** One comparison for each other result.
