package io.cellgate.cli.differential;

import java.util.List;

/** A generated column. {@code name} may be qualified by a table alias. */
record Column(String name, Domain domain, String type, boolean nullable) {
  Column qualify(String alias) {
    return new Column(alias + "." + name, domain, type, nullable);
  }

  boolean isEnum() {
    return type.startsWith("ENUM");
  }

  boolean isIndexable() {
    return !List.of("TEXT", "BLOB", "JSON").contains(type);
  }

  /** Returns literals that this column stores without an error. */
  List<String> getValidLiterals() {
    return isEnum() ? List.of("'a'", "'b'", "'Abc'", "'10'", "'é'") : domain.getLiterals();
  }
}
