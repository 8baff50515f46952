<configuration>
  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <!-- An exception may quote a user. So control characters are replaced, and only an entry's first line is not indented. -->
      <pattern>%d{HH:mm:ss.SSS} %-5level %logger{0}: %replace(%replace(%msg%n%ex){'(?!\x0D?\x0A|\x09)[\x00-\x1F\x7F-\x9F\u2028-\u202E\u2066-\u2069]', '?'}){'\x0A(?!\z)', '$0  '}%nopex</pattern>
    </encoder>
  </appender>
  <logger name="io.microraft" level="ERROR"/>
  <logger name="io.netty.util.internal.MacAddressUtil" level="ERROR"/>
  <root level="${log.level:-INFO}">
    <appender-ref ref="stderr"/>
  </root>
</configuration>
