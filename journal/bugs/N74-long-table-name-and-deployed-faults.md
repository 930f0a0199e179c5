# N74: A long table name cannot be exported; a restart ends an injected fault

Verdict: fixed. Test: `ExportTextIT.longTableNamesGetDistinctDirectories`, `DeployedFaultIT.faultOutlastsARestartUntilTheProcessReceivesTheHeal`

Found by model testers of backups and of the operator's commands.

A name of 43 Cyrillic letters is 258 bytes once it is URL-encoded, so its export failed with "File name too long". A longer name than 255 bytes is now truncated and gets the SHA-256 of the table's name. Names that fitted are unchanged, so unfinished exports resume.

Faults were stored only beside the operator's topology file, which a deployed process cannot read. Such a process now stores what it receives in its own directory.
`fault heal` also reported success while a process had not answered; in a deployment, every `fault` command now fails in that case.

Cost: a script that injects faults into a deployment with a stopped process gets exit status 1.
