<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.rakestone</groupId>
    <artifactId>rakestone-parent</artifactId>
    <version>0.1.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>rakestone-gateway</artifactId>
  <description>The replica process</description>

  <dependencies>
    <dependency>
      <groupId>com.rakestone</groupId>
      <artifactId>rakestone-replication</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.rakestone</groupId>
      <artifactId>rakestone-engine</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.rakestone</groupId>
      <artifactId>rakestone-eventstore</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.rakestone</groupId>
      <artifactId>rakestone-admin</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.prometheus</groupId>
      <artifactId>prometheus-metrics-exposition-textformats</artifactId>
      <version>${prometheus.version}</version>
    </dependency>
    <dependency>
      <groupId>io.prometheus</groupId>
      <artifactId>prometheus-metrics-instrumentation-jvm</artifactId>
      <version>${prometheus.version}</version>
    </dependency>
    <dependency>
      <groupId>org.eclipse.jetty</groupId>
      <artifactId>jetty-server</artifactId>
      <version>12.1.15</version>
    </dependency>
    <dependency>
      <groupId>net.openhft</groupId>
      <artifactId>affinity</artifactId>
    </dependency>
  </dependencies>
</project>
