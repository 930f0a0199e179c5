package io.cellgate.storage;

/** An engine has a later format version. Its data may be intact, so it must not be discarded. */
public final class UnknownEngineFormatException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  UnknownEngineFormatException(String message) {
    super(message);
  }
}
