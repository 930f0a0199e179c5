# K60: DictionaryReadIT repeated an observation whose snapshot had moved

Verdict: fixed. Test: `DictionaryReadIT`

Found by a model that read the history of the tests. The repetition hid a real bug, [R32](R32-stalled-primary-moves-snapshot.md). Its fix removed the repetition, so the test observes each statement once.
