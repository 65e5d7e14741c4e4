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
      <groupId>org.junit.platform</groupId>
      <artifactId>junit-platform-launcher</artifactId>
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
          <!-- The same order in every clone, with the short classes of io.roundpack.api last. -->
          <runOrder>reversealphabetical</runOrder>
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

  <profiles>
    <!-- run-tests activates this. Its steps take time that pays off only for many tests. -->
    <profile>
      <id>full-suite</id>
      <activation>
        <property>
          <name>system-tests.full-suite</name>
        </property>
      </activation>
      <properties>
        <installation.directory>${project.build.directory}/installation</installation.directory>
      </properties>
      <build>
        <plugins>
          <!-- Creates the class archive that ClassArchiveListener gives to the tests' processes. -->
          <plugin>
            <artifactId>maven-antrun-plugin</artifactId>
            <executions>
              <execution>
                <phase>process-test-classes</phase>
                <goals>
                  <goal>run</goal>
                </goals>
                <configuration>
                  <target>
                    <delete dir="${installation.directory}"/>
                    <exec executable="cp" failonerror="true">
                      <arg value="-R"/>
                      <arg file="${project.basedir}/../../app/cli/target/distribution/roundpack-${project.version}"/>
                      <arg file="${installation.directory}"/>
                    </exec>
                    <!-- A JVM ignores a missing archive, so a failure only makes the tests slower. -->
                    <exec executable="${installation.directory}/bin/create-class-archive">
                      <env key="JAVA_HOME" file="${java.home}"/>
                    </exec>
                  </target>
                </configuration>
              </execution>
            </executions>
          </plugin>
          <plugin>
            <artifactId>maven-surefire-plugin</artifactId>
            <configuration>
              <systemPropertyVariables>
                <system-tests.installation>${installation.directory}</system-tests.installation>
              </systemPropertyVariables>
            </configuration>
            <executions>
              <execution>
                <id>default-test</id>
                <configuration>
                  <excludedGroups>real-time</excludedGroups>
                </configuration>
              </execution>
              <execution>
                <id>real-time</id>
                <goals>
                  <goal>test</goal>
                </goals>
                <configuration>
                  <groups>real-time</groups>
                  <reportNameSuffix>real-time</reportNameSuffix>
                </configuration>
              </execution>
            </executions>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
