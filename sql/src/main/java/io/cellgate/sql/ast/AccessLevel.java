package io.cellgate.sql.ast;

/** What an account may do, in every database. Each level includes those before it. */
public enum AccessLevel {
  /** Can connect only. */
  NONE,
  /** Can read. All its transactions are read-only. */
  READ_ONLY,
  /** Can also change rows. */
  READ_WRITE,
  /** Can also change the schema and accounts. */
  ADMIN
}
