<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 http://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <groupId>org.larkspur</groupId>
  <artifactId>larkspur</artifactId>
  <version>0.5.0</version>
  <packaging>pom</packaging>
  <description>Federated linear algebra over data that cannot be pooled</description>

  <modules>
    <module>testing</module>
    <module>algebra</module>
    <module>kernels</module>
    <module>language</module>
    <module>planner</module>
    <module>accuracy</module>
    <module>protocol</module>
    <module>gate</module>
    <module>ingest</module>
    <module>site-store</module>
    <module>site-scan</module>
    <module>site-policy</module>
    <module>site</module>
    <module>site-masked</module>
    <module>site-spark</module>
    <module>coordinator</module>
    <module>cli</module>
  </modules>

  <properties>
    <maven.compiler.source>25</maven.compiler.source>
    <maven.compiler.target>25</maven.compiler.target>
    <project.build.sourceEncoding>UTF-8</project.build.sourceEncoding>
    <!-- The tests' JVMs. bin/test reads these too. -->
    <test.jvm.common>--add-modules=jdk.incubator.vector --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow</test.jvm.common>
    <test.jvm.plain>-Xmx4g</test.jvm.plain>
    <!-- A seed replays only without C2, which changes the last bits of the vector kernels' results. -->
    <test.jvm.seeded>--add-opens=java.base/java.lang=ALL-UNNAMED -XX:TieredStopAtLevel=1 -Xmx1g</test.jvm.seeded>
  </properties>

  <dependencyManagement>
    <dependencies>
      <dependency>
        <groupId>org.larkspur</groupId>
        <artifactId>larkspur-algebra</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>org.larkspur</groupId>
        <artifactId>larkspur-kernels</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>org.larkspur</groupId>
        <artifactId>larkspur-language</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>org.larkspur</groupId>
        <artifactId>larkspur-planner</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>org.larkspur</groupId>
        <artifactId>larkspur-accuracy</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>org.larkspur</groupId>
        <artifactId>larkspur-protocol</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>org.larkspur</groupId>
        <artifactId>larkspur-gate</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>org.larkspur</groupId>
        <artifactId>larkspur-ingest</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>org.larkspur</groupId>
        <artifactId>larkspur-site-store</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>org.larkspur</groupId>
        <artifactId>larkspur-site-scan</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>org.larkspur</groupId>
        <artifactId>larkspur-site-policy</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>org.larkspur</groupId>
        <artifactId>larkspur-site</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>org.larkspur</groupId>
        <artifactId>larkspur-site-masked</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>org.larkspur</groupId>
        <artifactId>larkspur-coordinator</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>org.larkspur</groupId>
        <artifactId>larkspur-testing</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>org.junit</groupId>
        <artifactId>junit-bom</artifactId>
        <version>6.1.3</version>
        <type>pom</type>
        <scope>import</scope>
      </dependency>
      <dependency>
        <groupId>io.grpc</groupId>
        <artifactId>grpc-bom</artifactId>
        <version>1.85.1</version>
        <type>pom</type>
        <scope>import</scope>
      </dependency>
      <dependency>
        <groupId>com.google.protobuf</groupId>
        <artifactId>protobuf-bom</artifactId>
        <version>4.36.2</version>
        <type>pom</type>
        <scope>import</scope>
      </dependency>
      <dependency>
        <groupId>io.micrometer</groupId>
        <artifactId>micrometer-bom</artifactId>
        <version>1.18.0</version>
        <type>pom</type>
        <scope>import</scope>
      </dependency>
      <dependency>
        <groupId>com.fasterxml.jackson.core</groupId>
        <artifactId>jackson-databind</artifactId>
        <version>2.23.0</version>
      </dependency>
      <dependency>
        <groupId>com.nimbusds</groupId>
        <artifactId>oauth2-oidc-sdk</artifactId>
        <version>11.39</version>
      </dependency>
      <dependency>
        <groupId>com.github.ben-manes.caffeine</groupId>
        <artifactId>caffeine</artifactId>
        <version>3.3.1</version>
      </dependency>
      <dependency>
        <groupId>org.slf4j</groupId>
        <artifactId>slf4j-api</artifactId>
        <version>2.0.20</version>
      </dependency>
      <dependency>
        <groupId>ch.qos.logback</groupId>
        <artifactId>logback-classic</artifactId>
        <version>1.6.8</version>
      </dependency>
      <dependency>
        <groupId>org.duckdb</groupId>
        <artifactId>duckdb_jdbc</artifactId>
        <version>2.0.0.1</version>
      </dependency>
      <dependency>
        <groupId>org.bouncycastle</groupId>
        <artifactId>bcpkix-jdk18on</artifactId>
        <version>1.87</version>
      </dependency>
    </dependencies>
  </dependencyManagement>

  <dependencies>
    <dependency>
      <groupId>org.junit.jupiter</groupId>
      <artifactId>junit-jupiter</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.assertj</groupId>
      <artifactId>assertj-core</artifactId>
      <version>3.27.7</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-clean-plugin</artifactId>
        <version>3.5.0</version>
      </plugin>
      <plugin>
        <artifactId>maven-resources-plugin</artifactId>
        <version>3.5.0</version>
      </plugin>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <version>3.5.1</version>
        <configuration>
          <archive>
            <manifest>
              <addClasspath>true</addClasspath>
            </manifest>
          </archive>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <version>3.11.0</version>
      </plugin>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <version>3.16.0</version>
        <configuration>
          <compilerArgs>
            <arg>--add-modules=jdk.incubator.vector</arg>
          </compilerArgs>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <version>3.6.1</version>
        <configuration>
          <argLine>${test.jvm.common} ${test.jvm.plain}</argLine>
          <failIfNoSpecifiedTests>false</failIfNoSpecifiedTests>
        </configuration>
      </plugin>
      <plugin>
        <groupId>com.diffplug.spotless</groupId>
        <artifactId>spotless-maven-plugin</artifactId>
        <version>3.11.0</version>
        <configuration>
          <java>
            <palantirJavaFormat>
              <version>2.103.0</version>
            </palantirJavaFormat>
          </java>
        </configuration>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <!-- Gains a build that fails on every warning of Error Prone and the compiler; how many bugs that stops was not
         measured. Off because it triples the time to compile, so the tests ask for it and the launcher does not. Turn
         it on before a commit. See journal/0300. -->
    <profile>
      <id>checks</id>
      <build>
        <!-- So that it can run beside the tests, and so that classes compiled without it do not count as checked. -->
        <directory>${project.basedir}/target/checks</directory>
        <plugins>
          <plugin>
            <artifactId>maven-compiler-plugin</artifactId>
            <configuration>
              <!-- The newer way to call the compiler ignores -XDignore.symbol.file. -->
              <forceLegacyJavacApi>true</forceLegacyJavacApi>
              <compilerArgs combine.children="append">
                <arg>-XDcompilePolicy=simple</arg>
                <arg>--should-stop=ifError=FLOW</arg>
                <arg>-Werror</arg>
                <!-- The Vector API is incubating, and direct reads need an option from com.sun.nio.file. -->
                <arg>-Xlint:-incubating</arg>
                <arg>-XDignore.symbol.file</arg>
                <!-- Every warning fails the build, but for these:
                     ArrayRecordComponent    records carry large arrays of numbers, which must not be copied
                     ByteBufferBackingArray  every such buffer is one that the same class allocated on the heap
                     EnumOrdinal             ordinals index arrays, or number calls within one version of the protocol
                     IdentityHashMapUsage,
                     ReferenceEquality       nodes of a DAG are compared by identity, which is the point of sharing them
                     LongDoubleConversion    counts of rows and cells are far below 2^53, and so exact as doubles
                     MissingSummary          a comment that explains only a parameter needs no filler above it
                     StringSplitter          its remedy is Guava, which is not a dependency -->
                <arg>-Xplugin:ErrorProne -XepExcludedPaths:.*/target/.* -Xep:ArrayRecordComponent:OFF -Xep:ByteBufferBackingArray:OFF -Xep:EnumOrdinal:OFF -Xep:IdentityHashMapUsage:OFF -Xep:ReferenceEquality:OFF -Xep:LongDoubleConversion:OFF -Xep:MissingSummary:OFF -Xep:StringSplitter:OFF</arg>
              </compilerArgs>
              <annotationProcessorPaths combine.children="append">
                <path>
                  <groupId>com.google.errorprone</groupId>
                  <artifactId>error_prone_core</artifactId>
                  <version>2.42.0</version>
                </path>
              </annotationProcessorPaths>
            </configuration>
          </plugin>
        </plugins>
      </build>
    </profile>
    <!-- For bin/test, which runs each module's tests in JUnit's own launcher, and so needs no Maven for each task. -->
    <profile>
      <id>test-classpath</id>
      <dependencies>
        <dependency>
          <groupId>org.junit.platform</groupId>
          <artifactId>junit-platform-console</artifactId>
          <scope>test</scope>
        </dependency>
      </dependencies>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-dependency-plugin</artifactId>
            <executions>
              <execution>
                <id>test-classpath</id>
                <phase>package</phase>
                <goals>
                  <goal>build-classpath</goal>
                </goals>
                <configuration>
                  <includeScope>test</includeScope>
                  <outputFile>${project.build.directory}/test-classpath</outputFile>
                </configuration>
              </execution>
            </executions>
          </plugin>
        </plugins>
      </build>
    </profile>
    <!-- Gains fuzzing with coverage, which found planted faults within 150 s, and no real one in 3.3 million inputs.
         Off because only bin/fuzz needs the fuzzer: the tests replay what it found without it. Turn it on, through
         bin/fuzz, after changing the parser, the protocol or the gate. See journal/0104. -->
    <profile>
      <id>fuzz</id>
      <dependencies>
        <dependency>
          <groupId>com.code-intelligence</groupId>
          <artifactId>jazzer</artifactId>
          <version>0.30.0</version>
          <scope>test</scope>
        </dependency>
      </dependencies>
    </profile>
  </profiles>
</project>
