package io.cellgate.sql.expression;

/** Where the collation of a string comes from, strongest first. MySQL calls it coercibility. */
public enum Derivation {
  EXPLICIT,
  COLUMN,
  LITERAL,
  NOT_A_STRING
}
