package io.cellgate.sql.catalog;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.sql.ast.AccessLevel;
import io.cellgate.sql.ast.GrantScope;
import io.cellgate.sql.ast.ReplicationPrivilege;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/** The rights of one account. Scopes are names, so they outlast their tables. Immutable. */
public final class Grants {
  private static final BinaryOperator<AccessLevel> HIGHER =
      BinaryOperator.maxBy(Comparator.naturalOrder());

  private final AccessLevel globalLevel;
  private final NavigableMap<GrantScope, AccessLevel> scopedLevels;
  private final AccessLevel sessionLevel;

  private final Set<ReplicationPrivilege> privileges;

  private Grants(
      AccessLevel globalLevel,
      NavigableMap<GrantScope, AccessLevel> scopedLevels,
      Set<ReplicationPrivilege> privileges) {
    this.privileges = privileges;
    this.globalLevel = globalLevel;
    this.scopedLevels = scopedLevels;
    this.sessionLevel =
        scopedLevels.values().stream()
            .map(level -> level == AccessLevel.ADMIN ? AccessLevel.READ_WRITE : level)
            .reduce(globalLevel, HIGHER);
  }

  public static Grants ofGlobalLevel(AccessLevel level) {
    return new Grants(level, Collections.emptyNavigableMap(), Set.of());
  }

  public AccessLevel getGlobalLevel() {
    return globalLevel;
  }

  /** Returns the highest level in any scope, but ADMIN only if it is global. */
  public AccessLevel getSessionLevel() {
    return sessionLevel;
  }

  public SortedMap<GrantScope, AccessLevel> getScopedLevels() {
    return Collections.unmodifiableSortedMap(scopedLevels);
  }

  /** Returns the level that was granted on exactly {@code scope}. */
  AccessLevel getGrantedLevel(GrantScope scope) {
    return scope.equals(GrantScope.GLOBAL)
        ? globalLevel
        : scopedLevels.getOrDefault(scope, AccessLevel.NONE);
  }

  /** Returns whether a grant on {@code scope}, or on a wider one, gives {@code required}. */
  public boolean allowsAccess(GrantScope scope, AccessLevel required) {
    return globalLevel.includes(required)
        || getGrantedLevel(GrantScope.ofDatabase(scope.database())).includes(required)
        || getGrantedLevel(scope).includes(required);
  }

  /** Returns whether the account has a right on {@code database} or on one of its tables. */
  public boolean showsDatabase(String database) {
    GrantScope first = scopedLevels.ceilingKey(GrantScope.ofDatabase(database));
    return globalLevel != AccessLevel.NONE
        || Catalog.isInformationSchema(database)
        || (first != null && first.database().equals(database));
  }

  Grants withLevel(GrantScope scope, AccessLevel level) {
    if (scope.equals(GrantScope.GLOBAL)) {
      return new Grants(level, scopedLevels, privileges);
    }
    NavigableMap<GrantScope, AccessLevel> levels = new TreeMap<>(scopedLevels);
    levels.compute(scope, (_, _) -> level == AccessLevel.NONE ? null : level);
    return new Grants(globalLevel, levels, privileges);
  }

  /** Returns those that were granted by name, in the order of their declaration. */
  public List<ReplicationPrivilege> getPrivileges() {
    return privileges.stream().sorted().toList();
  }

  public boolean hasPrivilege(ReplicationPrivilege privilege) {
    return globalLevel == AccessLevel.ADMIN || privileges.contains(privilege);
  }

  Grants withPrivileges(Collection<ReplicationPrivilege> newPrivileges) {
    return new Grants(globalLevel, scopedLevels, Set.copyOf(newPrivileges));
  }

  void writeScopedLevels(ByteWriter writer) {
    writer.writeVarInt(scopedLevels.size());
    scopedLevels.forEach((scope, level) ->
        writer
            .writeString(scope.database())
            .writeString(scope.table())
            .writeByte(level.getStoredCode()));
  }

  static Grants readScopedLevels(ByteReader reader, AccessLevel globalLevel) {
    NavigableMap<GrantScope, AccessLevel> levels = new TreeMap<>();
    for (int count = reader.readVarInt(); count > 0; count--) {
      levels.put(
          new GrantScope(reader.readString(), reader.readString()),
          AccessLevel.fromStoredCode(reader.readByte()));
    }
    return new Grants(globalLevel, levels, Set.of());
  }
}
