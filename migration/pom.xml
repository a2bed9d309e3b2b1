<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>gangway</groupId>
    <artifactId>gangway</artifactId>
    <version>0.7.0</version>
  </parent>

  <artifactId>gangway-migration</artifactId>
  <description>Replays the managers' log of release 0.2.0 and converts its state.</description>

  <dependencies>
    <dependency>
      <groupId>gangway</groupId>
      <artifactId>gangway-rpc</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
