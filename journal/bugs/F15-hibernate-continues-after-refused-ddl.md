# F15: Hibernate's schema generation continues without unique keys and tables

Verdict: breaks no promise.

Found by a model tester of clients. Two buyers with one e-mail address were stored despite `@Column(unique = true)`, and an entity with a subclass had no table.

cellgate refuses a unique key without the shard key, and a `CHECK` constraint, as the manual says. Accepting either without enforcing it would be a wrong answer.
Hibernate only logs these errors by default, and the manual told users to expect such warnings. It now requires `hibernate.hbm2ddl.halt_on_error=true`, with which
`HibernateIT` runs, and lists the mappings that are refused.
