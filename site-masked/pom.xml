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
  <artifactId>larkspur-site-masked</artifactId>
  <description>Masked exchange between two sites, loaded only by a site that opts in</description>

  <dependencies>
    <dependency>
      <groupId>org.larkspur</groupId>
      <artifactId>larkspur-site</artifactId>
    </dependency>
    <dependency>
      <groupId>org.larkspur</groupId>
      <artifactId>larkspur-testing</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
