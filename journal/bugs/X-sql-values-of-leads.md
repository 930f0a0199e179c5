# X: LOCATE, a TIME beside a variable, and skipped ids differ from MySQL

Verdict: fixed. Test: `ValuesIT.cellgateGivesTheExpectedValues`

Three leads of model testers. Each was reproduced, and then generated for both servers.

| Difference | Cause | Fix | Generated statements that differ, before and after |
|---|---|---|---|
| `LOCATE('é', 'eé')` was 2, and is 1 in MySQL | MySQL compares as many bytes as the substring has, and its UCA collations ignore an incomplete last character | So does `CollatedMatcher` | 61 and 0 of 6,000 |
| `t = CONCAT('09:00:', @seconds)` was rounded | [F39](F39-user-variable-rounded-to-time-column.md) marked only string variables, and took rounding for the difference. MySQL compares a `TIME` as text with any string that depends on a variable, a parameter or the clock | The binder marks those operands, and they compare as text | 239 and 46 of about 420 |
| `INSERT IGNORE ... (NULL), (50), (NULL)` gave 2 and 51 when 50 was skipped | Only skipped ids before the first generated one made the statement repeat | Any that precedes a generated one does. The repeated run claims a skipped id if it inserts it after all | 14 and 0, for 250 tables |

The 46 are `BETWEEN` a variable and a literal, or `IN` with parameters, in which MySQL contradicts itself (`MySqlDefectIT`), and lists or bounds with a variable that is `NULL`.
For a list of the last kind cellgate gives the result of `OR`.

**Failed attempt.** Text comparison for every marked operand broke `CASE t WHEN @v`, where MySQL compares times.

**Cost.** A `TIME` key is sought by a string variable only where MySQL does so; this fix at first broke that lookup ([F73](F73-indexed-time-beside-variable.md)). `CAST(@v AS TIME(6))` compares as times in both.

A second model checked the test with the three fixes removed. It failed on the lines of each: `LOCATE` gave 2, the `TIME` equalled the variable, and the ids were 51, 52 and 71.
