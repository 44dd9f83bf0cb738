<!-- Apache Pinot, without the plugins that the comparison does not use. `make compare` copies its jars into target/peers/pinot. -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>org.apache.pinot</groupId><artifactId>pinot</artifactId><version>1.6.1</version><relativePath/></parent>
  <artifactId>pinot-as-a-peer</artifactId>
  <dependencies><dependency>
    <groupId>org.apache.pinot</groupId><artifactId>pinot-tools</artifactId>
    <exclusions>
      <exclusion><groupId>org.apache.pinot</groupId><artifactId>pinot-confluent-avro</artifactId></exclusion>
      <exclusion><groupId>org.apache.pinot</groupId><artifactId>pinot-protobuf</artifactId></exclusion>
      <exclusion><groupId>org.apache.pinot</groupId><artifactId>pinot-orc</artifactId></exclusion>
      <exclusion><groupId>org.apache.pinot</groupId><artifactId>pinot-parquet</artifactId></exclusion>
      <exclusion><groupId>org.apache.pinot</groupId><artifactId>pinot-thrift</artifactId></exclusion>
      <exclusion><groupId>org.apache.pinot</groupId><artifactId>pinot-kinesis</artifactId></exclusion>
      <exclusion><groupId>org.apache.pinot</groupId><artifactId>pinot-pulsar</artifactId></exclusion>
      <exclusion><groupId>org.apache.pinot</groupId><artifactId>pinot-s3</artifactId></exclusion>
      <exclusion><groupId>org.apache.hadoop</groupId><artifactId>*</artifactId></exclusion>
      <exclusion><groupId>org.apache.spark</groupId><artifactId>*</artifactId></exclusion>
    </exclusions>
  </dependency></dependencies>
</project>
