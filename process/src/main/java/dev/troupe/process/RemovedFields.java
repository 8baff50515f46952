package dev.troupe.process;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Names the fields that a stored record or data class has lost, so that a write drops them. Any
 * other field that it does not know may be a newer version's: a write keeps that, or is refused.
 *
 * <pre>{@code
 * @RemovedFields("note")
 * record Line(String sku, int count) {}
 * }</pre>
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface RemovedFields {
  /** Their names. No field may have one again, since it would read the values of the old one. */
  String[] value();
}
