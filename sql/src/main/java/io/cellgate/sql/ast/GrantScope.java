package io.cellgate.sql.ast;

import java.util.Comparator;

/** What follows ON in a GRANT. An empty {@code database} or {@code table} stands for {@code *}. */
public record GrantScope(String database, String table) implements Comparable<GrantScope> {
  public static final GrantScope GLOBAL = new GrantScope("", "");

  private static final Comparator<GrantScope> ORDER =
      Comparator.comparing(GrantScope::database).thenComparing(GrantScope::table);

  public static GrantScope ofDatabase(String database) {
    return new GrantScope(database, "");
  }

  @Override
  public int compareTo(GrantScope other) {
    return ORDER.compare(this, other);
  }
}
