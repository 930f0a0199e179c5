package io.cellgate.sql.execution;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a bug in one statement from stopping the router's event loop. */
final class ExecutionErrors {
  private static final Logger LOGGER = LoggerFactory.getLogger(ExecutionErrors.class);

  private ExecutionErrors() {}

  static DatabaseException translateException(RuntimeException exception) {
    if (exception instanceof DatabaseException error) {
      return error;
    }
    LOGGER.error("Statement failed with an unexpected exception", exception);
    return ClusterError.INTERNAL.toException("Internal error: " + exception);
  }
}
