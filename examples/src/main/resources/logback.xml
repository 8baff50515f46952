<configuration>
  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>[%level] %msg%n%exception{2}</pattern>
    </encoder>
  </appender>
  <logger name="io.microraft" level="ERROR"/>
  <logger name="io.netty" level="ERROR"/>
  <root level="${log.level:-WARN}">
    <appender-ref ref="stderr"/>
  </root>
</configuration>
