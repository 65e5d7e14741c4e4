<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.roundpack</groupId>
    <artifactId>roundpack-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>roundpack-report</artifactId>
  <description>The HTML report of a run.</description>

  <dependencies>
    <dependency>
      <groupId>io.roundpack</groupId>
      <artifactId>roundpack-model</artifactId>
    </dependency>
    <dependency>
      <groupId>com.samskivert</groupId>
      <artifactId>jmustache</artifactId>
      <version>1.16</version>
    </dependency>
    <dependency>
      <groupId>org.seleniumhq.selenium</groupId>
      <artifactId>selenium-chrome-driver</artifactId>
      <version>4.53.0</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
