<!-- Simulated nodes would log megabytes. A violation carries its own trace. -->
<configuration>
  <root level="OFF"/>
</configuration>
