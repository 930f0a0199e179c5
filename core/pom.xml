<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.cellgate</groupId>
    <artifactId>cellgate</artifactId>
    <version>0.1.0-SNAPSHOT</version>
  </parent>
  <artifactId>cellgate-core</artifactId>

  <build>
    <plugins>
      <!-- The tests of other modules use KnownBugException. -->
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <executions>
          <execution>
            <goals>
              <goal>test-jar</goal>
            </goals>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
