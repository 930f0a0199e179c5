<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.cellgate</groupId>
    <artifactId>cellgate</artifactId>
    <version>0.1.0-SNAPSHOT</version>
  </parent>
  <artifactId>cellgate-backup</artifactId>

  <properties>
    <aws.version>2.59.7</aws.version>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.cellgate</groupId>
      <artifactId>cellgate-export</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.cellgate</groupId>
      <artifactId>cellgate-server</artifactId>
      <version>${project.version}</version>
    </dependency>
    <!-- The JDK's HTTP client replaces the SDK's own, one of which needs another Netty version. -->
    <dependency>
      <groupId>software.amazon.awssdk</groupId>
      <artifactId>s3</artifactId>
      <version>${aws.version}</version>
      <exclusions>
        <exclusion>
          <groupId>software.amazon.awssdk</groupId>
          <artifactId>netty-nio-client</artifactId>
        </exclusion>
        <exclusion>
          <groupId>software.amazon.awssdk</groupId>
          <artifactId>apache-client</artifactId>
        </exclusion>
        <exclusion>
          <groupId>software.amazon.awssdk</groupId>
          <artifactId>apache5-client</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
    <dependency>
      <groupId>software.amazon.awssdk</groupId>
      <artifactId>url-connection-client</artifactId>
      <version>${aws.version}</version>
    </dependency>
  </dependencies>
</project>
