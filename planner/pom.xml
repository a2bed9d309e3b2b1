<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>gangway</groupId>
    <artifactId>gangway</artifactId>
    <version>0.7.0</version>
  </parent>

  <artifactId>gangway-planner</artifactId>
  <description>Optimizes relational algebra, and cuts it into stages and a resource vector.</description>

  <dependencies>
    <dependency>
      <groupId>gangway</groupId>
      <artifactId>gangway-sql</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.github.ben-manes.caffeine</groupId>
      <artifactId>caffeine</artifactId>
    </dependency>
    <dependency>
      <groupId>gangway</groupId>
      <artifactId>gangway-engine</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>gangway</groupId>
      <artifactId>gangway-control</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.duckdb</groupId>
      <artifactId>duckdb_jdbc</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
