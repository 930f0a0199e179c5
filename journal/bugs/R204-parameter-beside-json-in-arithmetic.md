# R204: In arithmetic, a parameter beside a JSON operand is parsed as a document

Verdict: fixed. Test: `values.txt`

Found by seeds 9000, 9089 and 9157 of `DifferentialIT` ([T5](T5-differential-test-loosened.md)). `? % document` with the text `12abc` was error 3140. MySQL reads 12, with a warning.

**Cause.** The parameter takes the type of the other operand, and a JSON value becomes a number by being parsed. MySQL converts the parameter's text.

**Fix.** `Coercions.toNumber` converts such a parameter as text.

**Cost.** None.
