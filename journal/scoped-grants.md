# Grants on databases and tables

## Problem

Rights were four levels on `*.*`, so an analyst who needed one table could read all payments, and a migration account had to be an administrator.

## Design

An account keeps its global level, and gains a level for each database or table name. Three checks apply where the global level does not suffice.

1. **Names, before planning.** `Tokens.readTableName` is the parser's only way to read a table name, and it records each one. So a new statement form is checked without further code. The error is the same whether or not the table exists.
2. **The plan, before each attempt.** All its tables must be readable. This covers views, and a table that becomes a view between the first check and a retry. Plans stay shared between accounts.
3. **Metadata** runs on a copy of the catalog without the hidden objects, so no `SHOW` or `information_schema` table has its own filter.

Account format 4 adds the scopes. An account without any keeps the bytes of format 3.

## Rejected

| Option | Why not |
|---|---|
| A visitor over the syntax tree | Each forgotten node type would be a leak |
| Only the plan check | Planning errors show which tables and columns exist, and DDL has no plan |
| Planning every statement on the restricted catalog | Foreign keys need hidden parents and children, and no plan could be shared |
| MySQL's `SQL SECURITY DEFINER` | Views do not store their security mode, so a view declared `INVOKER` would give too much, and one whose definer lost a right would keep it. Every view acts as `INVOKER`; so a view cannot hide columns |
| `ALL` on one table | An unqualified `REFERENCES` or `RENAME` resolves in that table's database, which the check of names does not know |
| `_` and `%` as wildcards in database names | A grant is never wider than it looks. `%` is refused |

Two rules are stricter than MySQL's, because the parser does not know which table an assignment or lock resolves to: a joined `UPDATE` or `DELETE` needs write rights on all its joined tables, and a statement with a lock clause needs them on all its tables.

## Not built

Roles, column privileges, locked accounts, connection limits per account, a second password and an audit log.
