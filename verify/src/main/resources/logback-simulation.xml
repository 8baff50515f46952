<!-- Thousands of simulated nodes would drown the report. To hear them: JAVA_OPTS=-Dlog.level=INFO -->
<configuration>
  <appender name="console" class="ch.qos.logback.core.ConsoleAppender">
    <encoder><pattern>%level %logger{0}: %msg%n</pattern></encoder>
  </appender>
  <root level="${log.level:-OFF}"><appender-ref ref="console"/></root>
</configuration>
