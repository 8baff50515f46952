package dev.troupe.process.message;

import dev.troupe.process.Bytes;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;

/** The immutable classes that have no parts to look into. A subclass of one does not count. */
public enum Scalar implements Shape {
  BOOLEAN(Boolean.class, 0),
  BYTE(Byte.class, 0),
  SHORT(Short.class, 16),
  CHARACTER(Character.class, 16),
  INTEGER(Integer.class, 16),
  LONG(Long.class, 16),
  FLOAT(Float.class, 16),
  DOUBLE(Double.class, 16),
  STRING(String.class, 40),
  BYTES(Bytes.class, 32),
  DURATION(Duration.class, 24),
  INSTANT(Instant.class, 24),
  UUID(java.util.UUID.class, 24),
  BIG_INTEGER(BigInteger.class, 56),
  BIG_DECIMAL(BigDecimal.class, 40),
  LOCAL_DATE(LocalDate.class, 24),
  LOCAL_TIME(LocalTime.class, 24),
  LOCAL_DATE_TIME(LocalDateTime.class, 72),
  OFFSET_DATE_TIME(OffsetDateTime.class, 96),
  ZONED_DATE_TIME(ZonedDateTime.class, 96);

  final Class<?> type;

  /** The bytes on the heap, not counting content of variable length. */
  final int weight;

  Scalar(Class<?> type, int weight) {
    this.type = type;
    this.weight = weight;
  }
}
