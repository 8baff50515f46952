<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.troupe</groupId>
    <artifactId>troupe</artifactId>
    <version>0.1.0-SNAPSHOT</version>
    <relativePath>../..</relativePath>
  </parent>

  <artifactId>bom</artifactId>
  <packaging>pom</packaging>
  <name>Troupe BOM</name>
  <description>One version for all of Troupe's artifacts</description>

  <properties>
    <flatten.dependencies>remove</flatten.dependencies>
    <flatten.management>interpolate</flatten.management>
  </properties>

  <dependencyManagement>
    <dependencies>
      <dependency>
        <groupId>dev.troupe</groupId>
        <artifactId>process</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>dev.troupe</groupId>
        <artifactId>cluster</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>dev.troupe</groupId>
        <artifactId>state</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>dev.troupe</groupId>
        <artifactId>names</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>dev.troupe</groupId>
        <artifactId>log</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>dev.troupe</groupId>
        <artifactId>topics</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>dev.troupe</groupId>
        <artifactId>node</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>dev.troupe</groupId>
        <artifactId>testkit</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>dev.troupe</groupId>
        <artifactId>protobuf</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>dev.troupe</groupId>
        <artifactId>troupe-spring-boot-starter</artifactId>
        <version>${project.version}</version>
      </dependency>
    </dependencies>
  </dependencyManagement>
</project>
