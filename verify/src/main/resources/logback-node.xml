<!-- A real node's standard output is its line to the test, so it logs to standard error. -->
<configuration>
  <appender name="console" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder><pattern>%d{HH:mm:ss.SSS} %level %logger{0}: %msg%n</pattern></encoder>
  </appender>
  <logger name="io.microraft" level="ERROR"/>
  <root level="${log.level:-INFO}"><appender-ref ref="console"/></root>
</configuration>
