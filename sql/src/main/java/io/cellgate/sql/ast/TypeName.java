package io.cellgate.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A data type as written in a column definition or a cast.
 *
 * @param name in upper case, with synonyms resolved: INTEGER is INT, NUMERIC is DECIMAL, BOOL is
 *     BOOLEAN, REAL is DOUBLE, and a cast to SIGNED or UNSIGNED is BIGINT
 * @param arguments the length, or the precision and scale
 * @param members the values of an ENUM or SET
 * @param characterSet in lower case, as is {@code collation}
 */
public record TypeName(
    String name,
    List<Integer> arguments,
    List<String> members,
    boolean unsigned,
    @Nullable String characterSet,
    @Nullable String collation) {
  /** The {@code collation} of a type with the attribute BINARY: that of its character set. */
  public static final String BINARY_ATTRIBUTE = "BINARY attribute";

  /** The {@code characterSet} of a column of type NCHAR or NVARCHAR, which is utf8mb3. */
  public static final String NATIONAL = "NATIONAL";
}
