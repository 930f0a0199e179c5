package io.cellgate.sql.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cellgate.core.auth.PasswordHash;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.Warnings;
import io.cellgate.sql.ast.AccessLevel;
import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.ast.GrantScope;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies the statements that manage accounts. */
final class AccountEditor {
  private static final int MAX_USER_LENGTH = 32;
  private static final int MAX_SCOPES = 4096;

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
    } else {
      Warnings.raiseNote(
          SqlError.ACCOUNT_EXISTS, "Authorization ID '" + user + "'@'%' already exists.");
    }
  }

  void alterUser(DdlStatement.AlterUser alter) {
    String user = Objects.requireNonNullElse(alter.user(), currentUser);
    if (!skipsMissingAccount(user, alter.ifExists())) {
      Account account = getAccount(user);
      objects.putAccount(
          new Account(
              user,
              account.id(),
              computeHash(alter.password()),
              account.grants(),
              account.defaults()));
    }
  }

  void setDefault(DdlStatement.SetUserDefault set) {
    String user = Objects.requireNonNullElse(set.user(), currentUser);
    if (!skipsMissingAccount(user, set.ifExists())) {
      Account account = getAccount(user);
      SortedMap<String, String> defaults = new TreeMap<>(account.defaults());
      defaults.compute(set.variable(), (_, _) -> set.value());
      objects.putAccount(
          new Account(user, account.id(), account.passwordHash(), account.grants(), defaults));
    }
  }

  void dropUsers(DdlStatement.DropUsers drop) {
    for (String user : drop.users()) {
      if (!skipsMissingAccount(user, drop.ifExists())) {
        objects.accounts.remove(getAccount(user).user());
      }
    }
  }

  void grantLevel(DdlStatement.Grant grant) {
    Account account = getAccount(grant.user());
    GrantScope scope = grant.scope();
    Names.checkLength(scope.database());
    Names.checkLength(scope.table());
    if (!scope.table().isEmpty() && !hasTableOrView(scope)) {
      throw Catalog.createUnknownTableError(scope.database(), scope.table());
    }
    Grants grants = account.grants();
    if (!grant.privileges().isEmpty()) {
      CatalogEditor.requireVersion9("replication privileges");
      grants =
          grants.withPrivileges(
              Stream.concat(grants.getPrivileges().stream(), grant.privileges().stream()).toList());
    }
    setGrants(
        account,
        grants.getGrantedLevel(scope).includes(grant.level())
            ? grants
            : grants.withLevel(scope, grant.level()));
  }

  void revokeLevel(DdlStatement.Revoke revoke) {
    Account account = getAccount(revoke.user());
    GrantScope scope = revoke.scope();
    if (scope == null) {
      setGrants(account, Grants.ofGlobalLevel(AccessLevel.NONE));
      return;
    }
    AccessLevel granted = account.grants().getGrantedLevel(scope);
    // Success would suggest that the account has lost a right that a wider grant still gives.
    if (granted == AccessLevel.NONE && !scope.equals(GrantScope.GLOBAL)) {
      throw SqlError.UNKNOWN_GRANT.toException(
          "There is no such grant defined for user '" + account.user() + "'; see SHOW GRANTS");
    }
    Grants remaining =
        account
            .grants()
            .withLevel(scope, Collections.min(List.of(granted, revoke.remainingLevel())))
            .withPrivileges(
                account.grants().getPrivileges().stream()
                    .filter(privilege -> !revoke.privileges().contains(privilege))
                    .toList());
    if (revoke.privileges().stream().anyMatch(remaining::hasPrivilege)) {
      throw SqlError.unsupported("revoking a part of ALL on *.*; revoke ALL, and grant the rest");
    }
    setGrants(account, remaining);
  }

  private boolean hasTableOrView(GrantScope scope) {
    return objects.findView(scope.database(), scope.table()) != null
        || objects.tables.values().stream()
            .map(CatalogTable::definition)
            .anyMatch(table -> scope.equals(new GrantScope(table.database(), table.name())));
  }

  private boolean skipsMissingAccount(String user, boolean ifExists) {
    boolean isSkipped = ifExists && findAccount(user) == null;
    if (isSkipped) {
      Warnings.raiseNote(
          SqlError.ACCOUNT_MISSING, "Authorization ID '" + user + "'@'%' does not exist.");
    }
    return isSkipped;
  }

  private void setGrants(Account account, Grants grants) {
    if (grants.getScopedLevels().size() > MAX_SCOPES) {
      throw createError(
          account.user(),
          "an account has grants on at most " + MAX_SCOPES + " databases and tables");
    }
    objects.putAccount(
        new Account(
            account.user(), account.id(), account.passwordHash(), grants, account.defaults()));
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
