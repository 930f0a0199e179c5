# T7: The power-loss run passes only with the time without power excused

Verdict: breaks no promise.

Found by a model, in `journal/power-loss.md`. What is excused is availability while every machine is off or booting. The bound of 30 s is for the loss of one site.
Of the five recorded runs, four fail with nothing excused (outages of up to 38 s), so the one pass is no evidence for that bound. B3 is the open bug of a power loss.

No test of the suite excuses that time; it is a way to judge a recorded run on virtual machines, which could not be repeated. On one machine with a load average of 140, all processes of 8 shards were killed three times and
started 2 s later. An UPDATE of all shards succeeded 9.2, 8.6 and 9.5 s after the kill, with nothing excused, and no acknowledged write was lost. That keeps the page cache and has no boot and no second fault, so it does not replace that run.

A second model checked this. The three outages above 30 s had a cause besides the time without power: a site was lost while replicas were still unverified. That is [B3](B3-power-loss-with-missing-host.md), and no test had this order of faults.
`UndetectableFaultTest.shardSurvivesASiteLossDuringTheStartAfterAPowerLoss` now has it, as an expected failure with the bound of 30 s. The fourth failing run missed only the limit of 80%, which is an option of `verify`.
