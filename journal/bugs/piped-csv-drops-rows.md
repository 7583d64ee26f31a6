# A CSV file from a pipe loses its first 32 KB

Found by independent testing of bad input.

**Symptom.** `positions load /dev/stdin` exited with 0, and 1,576 of 3,000 positions became 0.

**Cause.** The header search opens the file once for each separator, and each open consumed a buffer of the pipe.

**Fix.** `RowParser` refuses anything but a regular file, for every CSV format. Buffering the pipe was rejected: a producer that dies leaves a shorter file that looks complete,
and a positions or limits file replaces all rows. No working use is lost, because a pipe of under 32 KB was read as having no rows.

**Cost.** None. **Test.** `AmbiguousCsvTest.fileThatCannotBeReadTwiceIsRefused`.
