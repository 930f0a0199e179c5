<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.cellgate</groupId>
    <artifactId>cellgate</artifactId>
    <version>0.1.0-SNAPSHOT</version>
  </parent>
  <artifactId>cellgate-mysql</artifactId>

  <dependencies>
    <dependency>
      <groupId>io.cellgate</groupId>
      <artifactId>cellgate-core</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-handler</artifactId>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-transport-native-unix-common</artifactId>
    </dependency>
  </dependencies>
</project>
