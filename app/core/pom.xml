<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.roundpack</groupId>
    <artifactId>roundpack-parent</artifactId>
    <version>0.8.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>roundpack-app</artifactId>
  <description>The Java API, the output directory and the report.</description>

  <dependencies>
    <dependency>
      <groupId>io.roundpack</groupId>
      <artifactId>roundpack-service</artifactId>
    </dependency>
    <dependency>
      <groupId>io.roundpack</groupId>
      <artifactId>roundpack-migration</artifactId>
    </dependency>
    <dependency>
      <groupId>io.roundpack</groupId>
      <artifactId>roundpack-verifier</artifactId>
    </dependency>
    <dependency>
      <groupId>io.roundpack</groupId>
      <artifactId>roundpack-formats-input</artifactId>
    </dependency>
    <dependency>
      <groupId>io.roundpack</groupId>
      <artifactId>roundpack-batch-slurm</artifactId>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.jr</groupId>
      <artifactId>jackson-jr-objects</artifactId>
    </dependency>
    <dependency>
      <groupId>com.samskivert</groupId>
      <artifactId>jmustache</artifactId>
      <version>1.16</version>
    </dependency>
    <!-- Only the commands configure logging. Users of the Java API may exclude these two. -->
    <dependency>
      <groupId>ch.qos.logback</groupId>
      <artifactId>logback-classic</artifactId>
      <version>1.6.8</version>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>jul-to-slf4j</artifactId>
      <version>2.0.20</version>
    </dependency>
    <dependency>
      <groupId>org.seleniumhq.selenium</groupId>
      <artifactId>selenium-chrome-driver</artifactId>
      <version>4.53.0</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <groupId>io.github.ascopes</groupId>
        <artifactId>protobuf-maven-plugin</artifactId>
        <configuration>
          <importPaths>
            <importPath>${project.basedir}/../../solver/records/src/main/proto</importPath>
            <importPath>${project.basedir}/../../backends/service/src/main/proto</importPath>
            <importPath>${project.basedir}/../../rounds/engine/src/main/proto</importPath>
            <importPath>${project.basedir}/../../rounds/store/src/main/proto</importPath>
          </importPaths>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-antrun-plugin</artifactId>
        <executions>
          <!-- Hashes sources, not class files, so that builds on different JDKs have the same code version. -->
          <execution>
            <id>code-version</id>
            <phase>process-classes</phase>
            <goals>
              <goal>run</goal>
            </goals>
            <configuration>
              <target>
                <checksum algorithm="SHA-256" todir="${project.build.directory}/checksums" forceoverwrite="true"
                          totalproperty="task.code.sha256">
                  <fileset dir="${project.basedir}/../..">
                    <include name="rounds/batch-api/src/main/"/>
                    <include name="rounds/engine/src/main/"/>
                    <include name="solver/migration/src/main/"/>
                    <include name="solver/model/src/main/java/io/roundpack/model/*.java"/>
                    <include name="solver/packing/src/main/"/>
                    <include name="solver/records/src/main/"/>
                    <include name="rounds/search-api/src/main/"/>
                    <include name="solver/verifier/src/main/"/>
                  </fileset>
                </checksum>
                <echo file="${project.build.outputDirectory}/io/roundpack/runtime/task-code.txt"
                      message="sources ${task.code.sha256} protobuf ${protobuf.version}"/>
              </target>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
