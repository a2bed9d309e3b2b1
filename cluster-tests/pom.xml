<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>gangway</groupId>
    <artifactId>gangway</artifactId>
    <version>0.6.0</version>
  </parent>

  <artifactId>gangway-cluster-tests</artifactId>
  <description>Tests of real node processes through real clients.</description>

  <properties>
    <query.history.retention>0</query.history.retention>
  </properties>

  <dependencies>
    <dependency>
      <groupId>gangway</groupId>
      <artifactId>gangway-cli</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.awaitility</groupId>
      <artifactId>awaitility</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <version>1.5.1</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.apache.commons</groupId>
      <artifactId>commons-csv</artifactId>
      <version>1.14.1</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.unboundid</groupId>
      <artifactId>unboundid-ldapsdk</artifactId>
      <version>7.0.6</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <!-- For several classes in one Maven command. bin/test gives each class a command of its own. -->
          <forkCount>0.125C</forkCount>
          <environmentVariables>
            <!-- Most clusters end before a warm-up could pay off. -->
            <GANGWAY_WARM_UP>false</GANGWAY_WARM_UP>
            <!-- Many tests count a cluster's tickets, teams or files. The others ask for TestCluster.WITH_QUERY_HISTORY. -->
            <GANGWAY_QUERY_HISTORY_RETENTION>${query.history.retention}</GANGWAY_QUERY_HISTORY_RETENTION>
            <!-- A repeated statement then does its work again, and every cached result is compared with the new one. -->
            <GANGWAY_VERIFY_RESULT_CACHE>true</GANGWAY_VERIFY_RESULT_CACHE>
          </environmentVariables>
        </configuration>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <profile>
      <id>corpus</id>
      <activation>
        <property>
          <name>gangway.corpus</name>
        </property>
      </activation>
      <dependencies>
        <dependency>
          <groupId>net.hydromatic</groupId>
          <artifactId>sql-logic-test</artifactId>
          <version>0.3</version>
          <scope>test</scope>
        </dependency>
      </dependencies>
    </profile>
  </profiles>
</project>
