<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>gangway</groupId>
    <artifactId>gangway</artifactId>
    <version>0.7.0</version>
  </parent>

  <artifactId>gangway-rpc</artifactId>
  <description>Typed messages between nodes.</description>

  <dependencies>
    <dependency>
      <groupId>gangway</groupId>
      <artifactId>gangway-control</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>gangway</groupId>
      <artifactId>gangway-node</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
