# W12: Data from 711bf83 stays wrong until an operator acts

Verdict: fixed. Test: `OrphanedEntryTest`, `IdCounterTest.counterOfTheFirstReleaseIsRepaired`

Found by a model that read the changelog's upgrade steps. Two of the four gave wrong answers, and now need no operator.

| Data | Outcome |
|---|---|
| An index that was built while its `ENUM` gained a member | Fixed. The build wrote a second entry, with the member index -1, beside the right one. Scans skip such entries. Rebuilding was rejected: the catalog does not tell which indexes have them, and a unique index refuses new keys meanwhile |
| A counter below ids that an `UPDATE` assigned | Fixed. The first generated id of such a table follows a scan for the highest one |
| Unicode 14's weights | Right as stored. The columns report their real collation, `utf8mb4_uca1400_nopad_ai_ci`. No conversion in place exists: rows would change shards, and distinct keys can become equal |
| The text of JSON numbers | Right as stored: a read returns the digits that were acknowledged. Functions and comparisons read them as MySQL would. A number beyond `DOUBLE`, such as `1e400`, is in no MySQL document, so its dump fails to load with 3140; `JSON_VALID` finds it |

The test writes the entry with the same encoder call as the old build, and does not run that release.

**Cost.** A scan of an index with an `ENUM` fetches each key. One scan for each old `AUTO_INCREMENT` table.
