<?xml version="1.0" encoding="UTF-8"?>
<assembly xmlns="http://maven.apache.org/ASSEMBLY/2.2.0">
  <id>release</id>
  <formats>
    <format>tar.gz</format>
  </formats>
  <fileSets>
    <fileSet>
      <directory>${distribution.directory}/bin</directory>
      <outputDirectory>bin</outputDirectory>
      <fileMode>0755</fileMode>
    </fileSet>
    <fileSet>
      <directory>${distribution.directory}</directory>
      <outputDirectory>.</outputDirectory>
      <includes>
        <include>lib/*.jar</include>
        <include>native/*.so</include>
        <include>THIRD-PARTY.txt</include>
      </includes>
      <excludes>
        <!-- Connector/J is under the GPL. -->
        <exclude>lib/mysql-connector-j-*.jar</exclude>
      </excludes>
    </fileSet>
    <fileSet>
      <directory>${project.basedir}/..</directory>
      <outputDirectory>.</outputDirectory>
      <includes>
        <include>README.md</include>
        <include>CHANGELOG.md</include>
        <include>docs/**</include>
        <include>prometheus/alerts.yml</include>
        <include>systemd/**</include>
      </includes>
    </fileSet>
  </fileSets>
</assembly>
