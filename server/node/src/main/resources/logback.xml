<?xml version="1.0" encoding="UTF-8"?>
<configuration>
  <appender name="STDERR" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>%d{"yyyy-MM-dd'T'HH:mm:ss.SSS'Z'",UTC} %-5level [%thread] %logger{0}: %replace(%msg){'[\r\n\e]', ' '}%n</pattern>
    </encoder>
  </appender>
  <!-- A full pipe or a stalled disk must not block the thread that logs. -->
  <appender name="ASYNC" class="ch.qos.logback.classic.AsyncAppender">
    <filter class="com.rakestone.cli.node.WarmUpLogFilter"/>
    <queueSize>4096</queueSize>
    <neverBlock>true</neverBlock>
    <appender-ref ref="STDERR"/>
  </appender>
  <logger name="org.eclipse.jetty" level="WARN"/>
  <!-- A FIX venue otherwise logs every message, and two events for each that is resent. -->
  <logger name="quickfixj" level="WARN"/>
  <logger name="quickfix" level="WARN"/>
  <root level="${RAKESTONE_LOG_LEVEL:-INFO}">
    <appender-ref ref="${rakestone.log.appender:-STDERR}"/>
  </root>
  <statusListener class="ch.qos.logback.core.status.NopStatusListener"/>
</configuration>
