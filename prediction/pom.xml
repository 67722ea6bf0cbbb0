<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 http://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.larkspur</groupId>
    <artifactId>larkspur</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>larkspur-prediction</artifactId>
  <description>Runs smooth loops at the centre against a surrogate, which a few passes correct</description>

  <dependencies>
    <dependency>
      <groupId>org.larkspur</groupId>
      <artifactId>larkspur-algebra</artifactId>
    </dependency>
    <dependency>
      <groupId>org.larkspur</groupId>
      <artifactId>larkspur-planner</artifactId>
    </dependency>
    <dependency>
      <groupId>org.larkspur</groupId>
      <artifactId>larkspur-language</artifactId>
    </dependency>
    <dependency>
      <groupId>org.larkspur</groupId>
      <artifactId>larkspur-kernels</artifactId>
    </dependency>
    <dependency>
      <groupId>org.larkspur</groupId>
      <artifactId>larkspur-accuracy</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-api</artifactId>
    </dependency>
  </dependencies>
</project>
