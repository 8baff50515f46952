<configuration>
  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>%d{HH:mm:ss.SSS} %-5level %logger{0}: %msg%n</pattern>
    </encoder>
  </appender>
  <logger name="io.microraft" level="ERROR"/>
  <logger name="io.netty.util.internal.MacAddressUtil" level="ERROR"/>
  <root level="${log.level:-INFO}">
    <appender-ref ref="stderr"/>
  </root>
</configuration>
