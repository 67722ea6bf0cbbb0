<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 http://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.larkspur</groupId>
    <artifactId>larkspur</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>larkspur-cli</artifactId>
  <description>The larkspur command and the local cluster</description>

  <properties>
    <!-- The tests get a JVM for every eight cores, since the rest of the build waits for them. -->
    <forkCount>0.125C</forkCount>
  </properties>

  <dependencies>
    <dependency>
      <groupId>org.larkspur</groupId>
      <artifactId>larkspur-site</artifactId>
    </dependency>
    <dependency>
      <groupId>org.larkspur</groupId>
      <artifactId>larkspur-site-masked</artifactId>
      <scope>runtime</scope>
    </dependency>
    <dependency>
      <groupId>org.larkspur</groupId>
      <artifactId>larkspur-coordinator</artifactId>
    </dependency>
    <dependency>
      <groupId>com.nimbusds</groupId>
      <artifactId>oauth2-oidc-sdk</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
      <version>4.7.7</version>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>org.duckdb</groupId>
      <artifactId>duckdb_jdbc</artifactId>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <version>1.5.1</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.larkspur</groupId>
      <artifactId>larkspur-testing</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <executions>
          <execution>
            <id>default-test</id>
            <configuration>
              <excludedGroups>seeded</excludedGroups>
            </configuration>
          </execution>
          <execution>
            <id>seeded</id>
            <goals>
              <goal>test</goal>
            </goals>
            <configuration>
              <groups>seeded</groups>
              <argLine>${test.jvm.common} ${test.jvm.seeded}</argLine>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
