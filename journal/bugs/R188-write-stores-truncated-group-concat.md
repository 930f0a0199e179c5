# R188: A write stores a truncated GROUP_CONCAT

Verdict: fixed. Test: `joined_writes.txt`

Found by a model tester of clients; 7db1afcd has it too. `UPDATE summary SET ids = (SELECT GROUP_CONCAT(id) ...)` stored 1,024 bytes, 146 of 300 ids and part of the next. MySQL gives 1260 and changes nothing.

**Cause.** `Warning.STRICT_CODES` lacked 1260, so the truncation stayed a warning.

**Fix.** It has that code. The other warnings that the code raises and that list lacks are no errors in MySQL either: deprecations, a duplicate index and the complement of a cast.

**Damage.** Such a value is as long as `group_concat_max_len`, or up to three bytes shorter.

**Cost.** A write fails if its plan computes a truncated group, even one that it then discards.
