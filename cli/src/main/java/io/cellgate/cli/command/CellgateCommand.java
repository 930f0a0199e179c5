package io.cellgate.cli.command;

import io.cellgate.backup.load.Worker;
import io.cellgate.core.auth.LocalPaths;
import io.cellgate.server.CommandException;
import io.cellgate.server.config.Durations;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;
import picocli.CommandLine.UnmatchedArgumentException;

/**
 * The {@code cellgate} command. It exits with 0 on success, 1 on failure and 2 on a usage error.
 */
@Command(
    name = "cellgate",
    description = "A sharded MySQL-compatible database with consistent reads on replicas.",
    mixinStandardHelpOptions = true,
    versionProvider = CellgateCommand.VersionProvider.class,
    scope = ScopeType.INHERIT,
    sortOptions = false,
    usageHelpWidth = 100)
public final class CellgateCommand {
  /** What the JVM substitutes for the bytes that it cannot decode. */
  private static final char REPLACEMENT_CHARACTER = '\uFFFD';

  private static final List<Class<?>> SUBCOMMANDS =
      List.of(
          DemoCommand.class,
          ClusterCommand.class,
          FaultCommand.class,
          ExportCommand.class,
          CutsCommand.class,
          BackupCommand.class,
          RestoreCommand.class,
          ImportCommand.class,
          BinlogCommand.class,
          BenchCommand.class,
          VerifyCommand.class,
          TopologyCommand.class,
          CertificatesCommand.class,
          ServerCommands.Node.class,
          ServerCommands.Router.class,
          StartupCacheCommand.class,
          CommandLine.HelpCommand.class);

  public static void main(String[] arguments) {
    if (Stream.concat(Stream.of(arguments), Stream.ofNullable(System.getenv("CELLGATE_PASSWORD")))
        .anyMatch(text -> text.indexOf(REPLACEMENT_CHARACTER) >= 0)) {
      System.err.println(
          "cellgate: an argument or CELLGATE_PASSWORD cannot be decoded as "
              + System.getProperty("sun.jnu.encoding")
              + "; give it in UTF-8, and check that the locale C.UTF-8 is installed");
      System.exit(CommandLine.ExitCode.USAGE);
    }
    System.exit(createCommandLine(arguments).execute(arguments));
  }

  /** A node or router skips the models of the other subcommands, which would delay its start. */
  public static CommandLine createCommandLine(String... arguments) {
    List<Class<?>> subcommands =
        switch (arguments.length == 0 ? "" : arguments[0]) {
          case "node" -> List.of(ServerCommands.Node.class);
          case "router" -> List.of(ServerCommands.Router.class);
          default -> SUBCOMMANDS;
        };
    CommandLine root = new CommandLine(new CellgateCommand());
    subcommands.forEach(root::addSubcommand);
    return root.setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .registerConverter(Worker.class, CellgateCommand::convertWorker)
        .registerConverter(Duration.class, text -> convertValue(text, Durations::parse))
        .registerConverter(Path.class, text -> convertValue(text, LocalPaths::parsePath))
        .setParameterExceptionHandler((error, _) -> printUsageError(error))
        .setExecutionExceptionHandler(
            (error, commandLine, _) -> printFailure(error, commandLine.getErr()));
  }

  private static <T> T convertValue(String text, Function<String, T> parse) {
    try {
      return parse.apply(text);
    } catch (IllegalArgumentException e) {
      throw new TypeConversionException(e.getMessage());
    }
  }

  private static int printUsageError(ParameterException error) {
    CommandLine commandLine = error.getCommandLine();
    PrintWriter output = commandLine.getErr();
    output.println("cellgate: " + error.getMessage());
    UnmatchedArgumentException.printSuggestions(error, output);
    if (commandLine.getSubcommands().isEmpty()) {
      output.println(
          "Run '" + commandLine.getCommandSpec().qualifiedName() + " --help' for its options.");
    } else {
      commandLine.usage(output);
    }
    return CommandLine.ExitCode.USAGE;
  }

  private static int printFailure(Exception error, PrintWriter output) {
    if (error instanceof CommandException || error.getClass() == IOException.class) {
      output.println("cellgate: " + error.getMessage());
    } else if (error instanceof UncheckedIOException) {
      output.println("cellgate: " + error.getMessage());
    } else if (error instanceof IOException) {
      output.println("cellgate: " + error);
    } else {
      error.printStackTrace(output);
    }
    return CommandLine.ExitCode.SOFTWARE;
  }

  static final class VersionProvider implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {
        "cellgate " + CellgateCommand.class.getPackage().getImplementationVersion()
      };
    }
  }

  private static Worker convertWorker(String text) {
    try {
      return Worker.parse(text);
    } catch (IllegalArgumentException e) {
      throw new CommandLine.TypeConversionException(e.getMessage());
    }
  }
}
