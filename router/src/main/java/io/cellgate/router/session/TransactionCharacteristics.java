package io.cellgate.router.session;

import io.cellgate.core.shard.IsolationLevel;
import io.cellgate.router.variables.SessionSettings;
import org.jspecify.annotations.Nullable;

/**
 * The isolation level and access mode of the open transaction, or else of the next one. A null
 * component follows the session's variable.
 */
public record TransactionCharacteristics(
    @Nullable IsolationLevel isolation, @Nullable Boolean readOnly) {
  static final TransactionCharacteristics OF_SESSION = new TransactionCharacteristics(null, null);

  public TransactionCharacteristics withIsolation(@Nullable IsolationLevel newIsolation) {
    return new TransactionCharacteristics(newIsolation, readOnly);
  }

  public TransactionCharacteristics withReadOnly(@Nullable Boolean newReadOnly) {
    return new TransactionCharacteristics(isolation, newReadOnly);
  }

  IsolationLevel getIsolation(SessionSettings settings) {
    return isolation == null ? settings.isolation : isolation;
  }

  boolean isReadOnly(SessionSettings settings) {
    return readOnly == null ? settings.isReadOnly : readOnly;
  }
}
