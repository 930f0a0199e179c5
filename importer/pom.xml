<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.cellgate</groupId>
    <artifactId>cellgate</artifactId>
    <version>0.1.0-SNAPSHOT</version>
  </parent>
  <artifactId>cellgate-importer</artifactId>

  <dependencies>
    <dependency>
      <groupId>io.cellgate</groupId>
      <artifactId>cellgate-backup</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>de.siegmar</groupId>
      <artifactId>fastcsv</artifactId>
      <version>4.4.1</version>
    </dependency>
    <!-- parquet-java cannot read without Hadoop. -->
    <dependency>
      <groupId>dev.hardwood</groupId>
      <artifactId>hardwood-core</artifactId>
      <version>1.1.0.Final</version>
    </dependency>
    <dependency>
      <groupId>org.xerial.snappy</groupId>
      <artifactId>snappy-java</artifactId>
      <version>1.1.10.12</version>
      <scope>runtime</scope>
    </dependency>
    <dependency>
      <groupId>at.yawk.lz4</groupId>
      <artifactId>lz4-java</artifactId>
      <version>1.15.0</version>
      <scope>runtime</scope>
    </dependency>
  </dependencies>
</project>
