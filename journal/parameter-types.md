# Parameter types of prepared statements

## Problem

A parameter had the type of its value, as a literal has. Drivers such as mysql2 and Go's send decimals and large integers as strings,
so `price * ?` ran in `DOUBLE` and stored 0.80 where MySQL stores 0.81.

## Options

| Option | Verdict |
|---|---|
| Read a string parameter as `DECIMAL` beside an exact operand | Not built. It fixes the three known cases, but not `(? + ?) * n`, dates, or result types |
| Rewrite the binder to pass expected types downwards | Not built. Every function's binder would change, for something that only prepared statements need |
| Bind once to derive a signature, and convert each execution's values by it | Chosen |

`ParameterInference` runs inside an ordinary binding and types the placeholders below each node. `ParameterSignature` applies MySQL's
rule for values, and the plan is cached by the resulting types. Literals extracted from text statements skip both.

MySQL prepares a statement again when a value does not fit, and keeps the new types. Plans here are shared by connections, so each
execution starts from the derived types, and is like MySQL's first one.

## Wrong guesses

- `"-1"` for a signed integer is not an integer: MySQL makes it a `DECIMAL(65,30)`, and the result has 30 zeros.
- `HOUR(?)` was given the type `DATETIME`, so `"12:30:45"` became an invalid date. It now keeps its text.
- A JSON-typed parameter was parsed. MySQL passes its text through `IF` and `IFNULL` unchecked.
