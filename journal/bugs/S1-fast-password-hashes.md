# S1: Passwords are stored as fast, unsalted hashes

Verdict: breaks no promise.

Found by a model, by reading. The promise is that only hashes are stored, and that passwords never cross the network. MySQL's challenge-response logins need exactly these hashes, and a salted, slow one would need
the password in the clear at a first login. The weakness is real: whoever reads a node's files can guess passwords offline, and can also read every row. Use long random passwords, and encrypt the disks.
