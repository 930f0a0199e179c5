package io.cellgate.importer.input;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** An open {@link InputFile}. Its methods throw {@link InvalidInputException}. Not thread-safe. */
public interface RecordSource extends AutoCloseable {
  /** Returns one name for each field. */
  List<String> getColumnNames();

  /** Returns null at the end. */
  @Nullable InputRecord readRecord();

  /** Returns about how many of the file's bytes were read. */
  long getReadBytes();

  @Override
  void close();
}
