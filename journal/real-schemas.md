# Real schemas and their test suites

The scripts of `FrameworksIT` found no gap, so larger programs ran on 4 shards without link delay, and on MySQL 8.4. They stay outside the repository.

| Program | Result |
|---|---|
| django-oscar's migrations, forwards | All 426 DDL statements succeed |
| Its unit and integration tests | 1,100 pass, and 1,099 on MySQL. The other 272 fail on both servers, most with error 1093 |
| Vendure 3.9.1 | Creates its schema and starts. TypeORM then finds no difference from its entities |
| 2,352 tests of Django 5.2.9: queries, expressions, functions, aggregates, schema, migrations | 194 failures, counting subtests, then 56. MySQL has 37, in tests of named time zones, whose tables were not loaded |

The fixes were trigonometry, `LOG` with a base, `CHAR`, `ORD`, `MAKEDATE`, `EXTRACT` from a `TIME`, `EXPLAIN FORMAT`, an aliased subquery on the table of an `INSERT`, and `DESC`
indexes beside a foreign key's implicit index.

Reproducing the last one stopped a router. `ALTER TABLE` checked the views before the foreign keys, and so built a catalog in which a foreign key had no index.

| Still failing | Count |
|---|---|
| Converting `TIME` to `DATETIME`, which needs the current date | 15 |
| Swedish, Esperanto and Latin-1 collations, and `utf16` | 19 |
| `EXPLAIN FORMAT=JSON` | 14 |
| Rows in another order than the test expects; not investigated | 3 |
| Other refusals with 1235 | 5 |
