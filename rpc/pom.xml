<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.roundpack</groupId>
    <artifactId>roundpack-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>roundpack-rpc</artifactId>
  <description>Authenticated gRPC servers and channels.</description>
</project>
