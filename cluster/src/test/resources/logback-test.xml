<!-- Simulated nodes would log megabytes, so nothing is printed. Tests that look for a warning add an appender. -->
<configuration>
  <root level="WARN"/>
</configuration>
