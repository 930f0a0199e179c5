package io.cellgate.cli;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.cellgate.replication.disk.FileSystemDisk;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Enforces the module order, and that protocol logic can run in the simulator. */
class ArchitectureTest {
  /** Each module may depend only on later ones. */
  private static final List<String> MODULES =
      List.of(
          "cli",
          "workload",
          "simulation",
          "importer",
          "binlog",
          "backup",
          "export",
          "server",
          "router",
          "node",
          "mysql",
          "sql",
          "storage",
          "replication",
          "transport",
          "core");

  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("io.cellgate");

  private static final DescribedPredicate<JavaClass> PROTOCOL_LOGIC =
      resideInAnyPackage(
              "io.cellgate.replication..",
              "io.cellgate.node..",
              "io.cellgate.router.cache..",
              "io.cellgate.router.cluster..",
              "io.cellgate.router.commit..",
              "io.cellgate.router.routing..",
              "io.cellgate.transport.protocol..")
          .and(DescribedPredicate.not(JavaClass.Predicates.belongToAnyOf(FileSystemDisk.class)));

  private static final Set<String> NONDETERMINISTIC_METHODS =
      Set.of(
          "currentTimeMillis",
          "nanoTime",
          "now",
          "random",
          "randomUUID",
          "systemUTC",
          "systemDefaultZone",
          "sleep");

  @Test
  void modulesDependOnlyOnLaterModules() {
    for (int index = 1; index < MODULES.size(); index++) {
      noClasses()
          .that()
          .resideInAPackage(toPackagePattern(MODULES.get(index)))
          .should()
          .dependOnClassesThat()
          .resideInAnyPackage(toPackagePatterns(MODULES.subList(0, index)))
          .allowEmptyShould(true)
          .check(CLASSES);
    }
  }

  @Test
  void workloadSharesNoLogicWithTheSystem() {
    noClasses()
        .that()
        .resideInAPackage(toPackagePattern("workload"))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            toPackagePatterns(MODULES.subList(MODULES.indexOf("workload") + 1, MODULES.size())))
        .check(CLASSES);
  }

  @Test
  void protocolLogicUsesNoThreadsSocketsOrFiles() {
    noClasses()
        .that(PROTOCOL_LOGIC)
        .should()
        .dependOnClassesThat()
        .haveNameMatching(
            "(io\\.netty|java\\.net|java\\.nio\\.(channels|file)|io\\.cellgate\\.transport\\.netty)\\..*"
                + "|java\\.lang\\.Thread|java\\.util\\.(Timer|Random)|java\\.security\\.SecureRandom"
                + "|java\\.util\\.concurrent\\.(.*Executor.*|CompletableFuture|ForkJoinPool|ThreadLocalRandom)")
        .check(CLASSES);
  }

  @Test
  void protocolLogicTakesTimeAndRandomnessFromItsEventLoop() {
    noClasses()
        .that(PROTOCOL_LOGIC)
        .should()
        .accessTargetWhere(
            DescribedPredicate.<JavaAccess<?>>describe(
                "it is a clock or random source of the JDK",
                access ->
                    access.getTargetOwner().getName().startsWith("java.")
                        && NONDETERMINISTIC_METHODS.contains(access.getName())))
        .check(CLASSES);
  }

  private static String toPackagePattern(String module) {
    return "io.cellgate." + module + "..";
  }

  private static String[] toPackagePatterns(List<String> modules) {
    return modules.stream().map(ArchitectureTest::toPackagePattern).toArray(String[]::new);
  }
}
