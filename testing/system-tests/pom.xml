<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.roundpack</groupId>
    <artifactId>roundpack-parent</artifactId>
    <version>0.8.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>roundpack-system-tests</artifactId>
  <description>Simulation, multi-process and fault tests.</description>

  <properties>
    <!-- run-tests sets both from the number of cores. -->
    <system-tests.fork-count>1</system-tests.fork-count>
    <system-tests.thread-count>2</system-tests.thread-count>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.roundpack</groupId>
      <artifactId>roundpack-cli</artifactId>
    </dependency>
    <dependency>
      <groupId>io.roundpack</groupId>
      <artifactId>roundpack-simulation</artifactId>
    </dependency>
    <dependency>
      <groupId>io.roundpack</groupId>
      <artifactId>roundpack-bench</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.awaitility</groupId>
      <artifactId>awaitility</artifactId>
      <version>4.4.0</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.roundpack</groupId>
      <artifactId>roundpack-batch-slurm</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.roundpack</groupId>
      <artifactId>roundpack-store-replicated</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.dhatim</groupId>
      <artifactId>fastexcel</artifactId>
      <version>0.20.2</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <!-- Each JVM runs one class at a time, and its tests concurrently if it opts in with @Execution. -->
          <forkCount>${system-tests.fork-count}</forkCount>
          <!-- Without max-pool-size, each test that waits for a process would let one more test start. -->
          <properties>
            <configurationParameters>
              junit.jupiter.execution.parallel.enabled = true
              junit.jupiter.execution.parallel.config.strategy = fixed
              junit.jupiter.execution.parallel.config.fixed.parallelism = ${system-tests.thread-count}
              junit.jupiter.execution.parallel.config.fixed.max-pool-size = ${system-tests.thread-count}
            </configurationParameters>
          </properties>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
