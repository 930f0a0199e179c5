package io.cellgate.cli.command;

import io.cellgate.backup.BackupException;
import io.cellgate.backup.ParallelTasks;
import io.cellgate.backup.archive.Archive;
import io.cellgate.backup.store.ObjectStore;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.export.ExportException;
import io.cellgate.server.CommandException;
import java.io.UncheckedIOException;
import picocli.CommandLine.Option;

/** The option that names an existing archive. */
final class ArchiveInput {
  static final String LABEL = "DIR|s3://BUCKET/PREFIX";
  static final String DESCRIPTION = "The --output of 'backup'.";

  @Option(names = "--input", required = true, paramLabel = LABEL, description = DESCRIPTION)
  private String location;

  /** A step of a backup or restore. */
  interface BlockingTask {
    void run() throws InterruptedException;
  }

  void useArchive(ParallelTasks.Task<Archive> task) {
    useArchive(location, task);
  }

  static void useArchive(String location, ParallelTasks.Task<Archive> task) {
    reportFailures(() -> {
      try (ObjectStore store = ObjectStore.open(location, System.getenv())) {
        task.run(new Archive(store));
      }
    });
  }

  /** Runs {@code task}, and reports each of its failures as a {@link CommandException}. */
  static void reportFailures(BlockingTask task) {
    try {
      task.run();
    } catch (BackupException | ExportException | DatabaseException | UncheckedIOException e) {
      throw new CommandException(String.valueOf(e.getMessage()), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CommandException("the command was interrupted", e);
    }
  }
}
