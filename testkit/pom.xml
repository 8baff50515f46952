<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.troupe</groupId>
    <artifactId>troupe</artifactId>
    <version>0.1.0</version>
  </parent>

  <artifactId>testkit</artifactId>
  <name>Troupe testkit</name>
  <description>Clusters of real nodes on one machine, for tests</description>

  <dependencies>
    <dependency>
      <groupId>dev.troupe</groupId>
      <artifactId>process</artifactId>
      <version>${project.version}</version>
    </dependency>
    <!-- Only NeedsPrivateNetwork needs it, and whoever uses that has a JUnit of their own. -->
    <dependency>
      <groupId>org.junit.jupiter</groupId>
      <artifactId>junit-jupiter-api</artifactId>
      <scope>provided</scope>
    </dependency>
    <!-- The same holds for ForkedCluster and a node. -->
    <dependency>
      <groupId>dev.troupe</groupId>
      <artifactId>node</artifactId>
      <version>${project.version}</version>
      <optional>true</optional>
    </dependency>
  </dependencies>
</project>
