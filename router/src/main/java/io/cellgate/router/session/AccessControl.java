package io.cellgate.router.session;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.AccessLevel;
import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.ast.Select;
import io.cellgate.sql.ast.SessionStatement;
import io.cellgate.sql.ast.ShowStatement;
import io.cellgate.sql.ast.Statement;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Decides which statements an account may run. */
public final class AccessControl {
  private AccessControl() {}

  static void checkStatement(Statement statement, SessionState state) {
    checkAccess(getRequiredLevel(statement, state.getUser()), state);
  }

  public static void checkAccess(AccessLevel required, SessionState state) {
    if (required != AccessLevel.NONE && !state.hasAccess(required)) {
      SqlError error =
          required == AccessLevel.ADMIN ? SqlError.RIGHTS_REQUIRED : SqlError.COMMAND_DENIED;
      throw error.toException(
          "Command denied to user '%s': it needs %s rights"
              .formatted(
                  state.getUser(), required.name().toLowerCase(Locale.ROOT).replace('_', '-')));
    }
  }

  private static AccessLevel getRequiredLevel(Statement statement, String user) {
    return switch (statement) {
      case Select select when select.lock() != Select.Lock.NONE -> AccessLevel.READ_WRITE;
      case Select select -> select.from() == null ? AccessLevel.NONE : AccessLevel.READ_ONLY;
      case Statement.Insert _, Statement.Update _, Statement.Delete _ -> AccessLevel.READ_WRITE;
      case SessionStatement.Begin begin when begin.consistentSnapshot() -> AccessLevel.READ_ONLY;
      case SessionStatement.ShowCut _, Statement.Explain _ -> AccessLevel.READ_ONLY;
      case SessionStatement _ -> AccessLevel.NONE;
      case ShowStatement show when show.subject() == ShowStatement.Subject.GRANTS ->
          getAccountLevel(show.name(), user);
      case ShowStatement _ -> AccessLevel.READ_ONLY;
      case DdlStatement.AlterUser alter -> getAccountLevel(alter.user(), user);
      case DdlStatement _ -> AccessLevel.ADMIN;
    };
  }

  /** Everyone may inspect their own account and change its password. */
  private static AccessLevel getAccountLevel(@Nullable String targetUser, String user) {
    return targetUser == null || targetUser.equals(user) ? AccessLevel.NONE : AccessLevel.ADMIN;
  }
}
