# Refuse a file that has two readings

## Problem and evidence

Independent tests of 0.2.0 found eight kinds of file that loaded with other values than they held: `24.000` as 24, a
latitude `53.551` as 53551, `NO` as false, a total row as data. Each came from a rule that picked the likelier of two readings.

## Options

| Question | Rejected | Chosen |
| --- | --- | --- |
| May another column decide a date order? | Yes, if its dates have the same separators. Two source systems can share those. | No. Only the same column does, in files with the same header. |
| May it decide `1.234`? | Never: that refuses ordinary machine-written CSV with three decimals. | It can show that the character is a decimal mark, but not that a point separates thousands. |
| What is a total row? | Any row with the word, but Total is also a company. | Two of: a label, a value near the sum above it, an irregular row. |
| Short rows | Pad with NULL, as spreadsheets do. A missing middle field then shifts values silently. | Refuse, and name `--pad-rows`. |
| Lossy Parquet conversions | A list of the lossy pairs of types, as in 0.2.0, which lacked four. | A list of the exact pairs. All others take the CSV path, which checks each value. |

## Decision

The chosen column. It costs refusals of small files that 0.2.0 happened to read right, and a slower path for floats with
more than 15 digits. Of 74 generated variants of one file, such as other delimiters, titles and spellings, none changed a
value silently; a row of units under the header makes its columns text, with a message. Of 110 files of the
apache/parquet-testing repository, each loads or is refused with a reason, and none hangs with Hardwood 1.1.0. Of the 82
that load, 74 equal PyArrow's reading. Four have no such reading, two differ only in the Python types of the comparison, and
in two PyArrow returns fewer rows than the footer states.

## Wrong guesses

The first rule for totals compared each number with the sum above it. It missed a total in the first row, one in the first
column, and one of zero. The first support for lists left their elements to the server, which rounded them.

A lookup in a table that 0.1.0 had damaged returned another row's text, which looked like a read path without the length
check. The block was consistent: a second compaction had copied shifted values into it. Now one damaged block condemns
that column of its segment. A segment with only such copies cannot be detected.
