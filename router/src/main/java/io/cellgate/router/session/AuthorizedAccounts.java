package io.cellgate.router.session;

import io.cellgate.sql.catalog.Account;
import java.util.Arrays;

/**
 * The last accounts whose rights have sufficed for one plan. A change of an account makes a new
 * object, so they are compared by identity. Thread-safe; a race only loses an entry.
 */
final class AuthorizedAccounts {
  private static final int MAX_ACCOUNT_COUNT = 16;

  private volatile Account[] accounts = {};

  @SuppressWarnings("ReferenceEquality")
  boolean contains(Account account) {
    for (Account authorized : accounts) {
      if (authorized == account) {
        return true;
      }
    }
    return false;
  }

  void addAccount(Account account) {
    if (!contains(account)) {
      Account[] previous = accounts;
      Account[] next = Arrays.copyOf(previous, Math.min(previous.length + 1, MAX_ACCOUNT_COUNT));
      System.arraycopy(previous, 0, next, 1, next.length - 1);
      next[0] = account;
      accounts = next;
    }
  }
}
