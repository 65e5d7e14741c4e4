<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.roundpack</groupId>
    <artifactId>roundpack-parent</artifactId>
    <version>0.8.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>roundpack-drivers</artifactId>
  <description>Reads the inventory of a virtualization platform, and acts on it.</description>

  <dependencies>
    <dependency>
      <groupId>io.roundpack</groupId>
      <artifactId>roundpack-formats-input</artifactId>
    </dependency>
    <dependency>
      <groupId>io.roundpack</groupId>
      <artifactId>roundpack-formats-output</artifactId>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.failsafe</groupId>
      <artifactId>failsafe</artifactId>
      <version>3.3.2</version>
    </dependency>
    <dependency>
      <groupId>org.awaitility</groupId>
      <artifactId>awaitility</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
