package io.cellgate.sql.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cellgate.core.auth.PasswordHash;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.AccessLevel;
import io.cellgate.sql.ast.DdlStatement;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Applies the statements that manage accounts. */
final class AccountEditor {
  private static final int MAX_USER_LENGTH = 32;

  private final CatalogObjects objects;
  private final String currentUser;

  AccountEditor(CatalogObjects objects, String currentUser) {
    this.objects = objects;
    this.currentUser = currentUser;
  }

  void createUser(DdlStatement.CreateUser create) {
    String user = create.user();
    if (user.isEmpty() || user.length() > MAX_USER_LENGTH) {
      throw createError(user, "a user name has 1 to " + MAX_USER_LENGTH + " characters");
    }
    if (findAccount(user) == null) {
      CatalogEditor.checkObjectCount(objects.accounts, "accounts");
      // Accounts share the counter of table ids, which never repeats a value.
      long id = objects.nextTableId++;
      objects.putAccount(new Account(user, id, computeHash(create.password()), AccessLevel.NONE));
    } else if (!create.ifNotExists()) {
      throw createError(user, "the account exists");
    }
  }

  void alterUser(DdlStatement.AlterUser alter) {
    String user = Objects.requireNonNullElse(alter.user(), currentUser);
    if (!alter.ifExists() || findAccount(user) != null) {
      Account account = getAccount(user);
      objects.putAccount(
          new Account(user, account.id(), computeHash(alter.password()), account.level()));
    }
  }

  void dropUsers(DdlStatement.DropUsers drop) {
    for (String user : drop.users()) {
      if (!drop.ifExists() || findAccount(user) != null) {
        objects.accounts.remove(getAccount(user).user());
      }
    }
  }

  void grantLevel(DdlStatement.Grant grant) {
    Account account = getAccount(grant.user());
    setLevel(account, Collections.max(List.of(account.level(), grant.level())));
  }

  void revokeLevel(DdlStatement.Revoke revoke) {
    Account account = getAccount(revoke.user());
    setLevel(account, Collections.min(List.of(account.level(), revoke.remainingLevel())));
  }

  private void setLevel(Account account, AccessLevel level) {
    objects.putAccount(new Account(account.user(), account.id(), account.passwordHash(), level));
  }

  private @Nullable Account findAccount(String user) {
    if (user.equals(Account.ROOT_USER)) {
      throw createError(user, "this account is defined in the cluster configuration");
    }
    return objects.accounts.get(user);
  }

  private Account getAccount(String user) {
    Account account = findAccount(user);
    if (account == null) {
      throw createError(user, "the account does not exist");
    }
    return account;
  }

  private static PasswordHash computeHash(byte[] password) {
    return PasswordHash.compute(new String(password, UTF_8));
  }

  private static DatabaseException createError(String user, String reason) {
    return SqlError.ACCOUNT_OPERATION_FAILED.toException(
        "Operation failed for '" + user + "': " + reason);
  }
}
