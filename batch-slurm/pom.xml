<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.roundpack</groupId>
    <artifactId>roundpack-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>roundpack-batch-slurm</artifactId>
  <description>The Slurm batch backend.</description>

  <dependencies>
    <dependency>
      <groupId>io.roundpack</groupId>
      <artifactId>roundpack-batch-api</artifactId>
    </dependency>
  </dependencies>
</project>
