# K76: Some decoders are not fuzzed, and alert rules see only synthetic series

Verdict: fixed. Test: `DecoderFuzzScenarioTest.mutatedReleasedFormIsDecodedOrRefusedWithBoundedMemory`, `OperatorStatusIT.everySeriesOfTheAlertRulesIsExported`

Found by a model that read the journal.

The fuzzer now also mutates one sample of each of the 93 types of [K74](K74-encoders-are-unchecked.md), 3,000 times each. They include copy messages, health reports and log records. No decoder exceeded its memory limit or threw an `Error`.

Every series that `prometheus/alerts.yml` names must be on the `/metrics` page of a real router or node, except three that exist only with TLS, with a lagging peer or after reads. No test evaluates the rules on those pages.
