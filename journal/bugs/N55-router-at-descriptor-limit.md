# N55: At its descriptor limit a router exits, or logins hang (C14)

Verdict: fixed. Test: `RouterLimitsIT.connectionsBeyondDescriptorLimitAreRefused`

Found by model testers of clients and under stress. Idle sockets used up a router's descriptors. Logins hung, and in a local cluster the process exited.

**Cause.** The connection limit ignored the descriptor limit, and a failed read of the faults file ended the main thread.

**Fix.** Connections and the files of cursors share the descriptor limit, less what the process holds otherwise and a reserve of 128. Beyond that a client gets 1040, and a cursor 1114.
The limit is read at each connection, and the other descriptors are counted every 2 s. A failed read of the faults file is logged.
By reading, a process of a temporary cluster also took its owner for dead when it could not open a file of `/proc`; it now checks that the directory exists.

**Cost.** With a limit of 20,000 descriptors, a router admits a few hundred connections fewer than 20,000.
