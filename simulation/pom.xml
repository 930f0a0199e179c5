<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.cellgate</groupId>
    <artifactId>cellgate</artifactId>
    <version>0.1.0-SNAPSHOT</version>
  </parent>
  <artifactId>cellgate-simulation</artifactId>

  <properties>
    <!-- HeapSnapshot restores the fields of collections. bin/simulate opens the same packages. -->
    <argLine>--enable-native-access=ALL-UNNAMED
      --add-opens=java.base/java.io=ALL-UNNAMED
      --add-opens=java.base/java.util=ALL-UNNAMED
      --add-opens=java.base/java.util.concurrent=ALL-UNNAMED
      --add-opens=java.base/java.util.concurrent.atomic=ALL-UNNAMED</argLine>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.cellgate</groupId>
      <artifactId>cellgate-core</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.cellgate</groupId>
      <artifactId>cellgate-node</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.cellgate</groupId>
      <artifactId>cellgate-router</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.cellgate</groupId>
      <artifactId>cellgate-sql</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
      <version>4.7.7</version>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-nop</artifactId>
      <version>2.0.20</version>
      <scope>runtime</scope>
    </dependency>
  </dependencies>
</project>
