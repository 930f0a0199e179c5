package io.cellgate.export.cut;

import io.cellgate.export.ExportException;

/**
 * No replica of some shard holds the retained snapshot any more, so the export cannot be resumed.
 */
public final class CutLostException extends ExportException {
  private static final long serialVersionUID = 1L;

  CutLostException(String message) {
    super(message);
  }
}
