<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.rakestone</groupId>
    <artifactId>rakestone-parent</artifactId>
    <version>0.3.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>rakestone-bench</artifactId>
  <description>Load generator, fault driver and reports</description>

  <dependencies>
    <dependency>
      <groupId>com.rakestone</groupId>
      <artifactId>rakestone-fix-venue</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.rakestone</groupId>
      <artifactId>rakestone-supervisor</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.rakestone</groupId>
      <artifactId>rakestone-checker</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.rakestone</groupId>
      <artifactId>rakestone-venue</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.webjars.npm</groupId>
      <artifactId>uplot</artifactId>
      <version>1.6.30</version>
    </dependency>
    <dependency>
      <groupId>org.webjars</groupId>
      <artifactId>webjars-locator-lite</artifactId>
      <version>1.1.5</version>
    </dependency>
    <dependency>
      <groupId>net.openhft</groupId>
      <artifactId>affinity</artifactId>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
    </dependency>
  </dependencies>
</project>
