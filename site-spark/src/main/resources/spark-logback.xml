<configuration>
  <appender name="out" class="ch.qos.logback.core.ConsoleAppender">
    <encoder>
      <pattern>%d{yyyy-MM-dd'T'HH:mm:ss.SSS'Z', UTC} %-5level %logger{0}: %msg%n</pattern>
    </encoder>
  </appender>
  <logger name="org.larkspur" level="INFO"/>
  <logger name="org.apache.spark.deploy.master.Master" level="INFO"/>
  <logger name="org.apache.spark.deploy.worker.Worker" level="INFO"/>
  <!-- It would warn of every pass's size, and of every copy of a task that lost its race. -->
  <logger name="org.apache.spark.scheduler.TaskSetManager" level="ERROR"/>
  <root level="WARN">
    <appender-ref ref="out"/>
  </root>
</configuration>
