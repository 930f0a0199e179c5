# K62: RevocationIT required a dropped account's read to succeed

Verdict: fixed. Test: `RevocationIT`

Found by a model that read the history of the tests. The changed assertion hid [K16](K16-revoked-account-keeps-reading.md), whose fix restored it.
