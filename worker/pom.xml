<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>gangway</groupId>
    <artifactId>gangway</artifactId>
    <version>0.7.0</version>
  </parent>

  <artifactId>gangway-worker</artifactId>
  <description>Runs tasks inside their grants and stores shard replicas.</description>

  <dependencies>
    <dependency>
      <groupId>gangway</groupId>
      <artifactId>gangway-formats</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>gangway</groupId>
      <artifactId>gangway-objectstore</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>gangway</groupId>
      <artifactId>gangway-engine</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>gangway</groupId>
      <artifactId>gangway-storage</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>gangway</groupId>
      <artifactId>gangway-rpc</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
