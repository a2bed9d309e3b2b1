<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>gangway</groupId>
    <artifactId>gangway</artifactId>
    <version>0.5.0</version>
  </parent>

  <artifactId>gangway-coordinator</artifactId>
  <description>Serves clients and drives their queries.</description>

  <dependencies>
    <dependency>
      <groupId>gangway</groupId>
      <artifactId>gangway-planner</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>gangway</groupId>
      <artifactId>gangway-engine</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>gangway</groupId>
      <artifactId>gangway-formats</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>gangway</groupId>
      <artifactId>gangway-rpc</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>tools.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>com.ongres.scram</groupId>
      <artifactId>scram-common</artifactId>
      <version>3.4</version>
    </dependency>
    <dependency>
      <groupId>io.micrometer</groupId>
      <artifactId>micrometer-registry-prometheus</artifactId>
      <version>1.18.0</version>
    </dependency>
  </dependencies>
</project>
