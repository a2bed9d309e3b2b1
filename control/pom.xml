<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>gangway</groupId>
    <artifactId>gangway</artifactId>
    <version>0.7.0</version>
  </parent>

  <artifactId>gangway-control</artifactId>
  <description>Every protocol decision, as deterministic state machines.</description>

  <dependencies>
    <dependency>
      <groupId>gangway</groupId>
      <artifactId>gangway-plan</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.pcollections</groupId>
      <artifactId>pcollections</artifactId>
      <version>5.0.0</version>
    </dependency>
  </dependencies>
</project>
