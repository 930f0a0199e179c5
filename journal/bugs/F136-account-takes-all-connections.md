# F136: One account can take all connections of a router

Verdict: open. It has no test.

Known issue: an account with any right can take all connections of a router, and then even `root` gets 1040 there. Bound the pools, and keep an administrator connected.

Found by a model tester of clients, on 9fd846e0. Beside about 19,760 idle connections, 12 of 12 logins failed. Only accounts without rights have a limited share.

No fix was tried.
