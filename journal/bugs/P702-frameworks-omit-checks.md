# P702: Frameworks silently omit CHECK constraints

Verdict: fixed. Test: `ShellIT` asserts the version

Routers reported version 8.0.15, chosen while `CHECK` was refused. Django and Hibernate generate `CHECK` only from 8.0.16 on, so django-oscar's migrations succeeded without any of their 44.
Routers now report 8.0.16.
