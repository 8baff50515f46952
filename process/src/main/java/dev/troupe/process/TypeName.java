package dev.troupe.process;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The name under which a record, an enum or a sealed interface is sent and stored, so that its
 * class may be moved or renamed. Without one, that is its {@linkplain Class#getName binary name},
 * such as {@code com.acme.Shop$Item}.
 *
 * <pre>{@code
 * @TypeName(value = "shop.Item", formerly = "com.acme.Shop$Item")
 * record Article(String title) {}
 * }</pre>
 *
 * <p>Values are read under all the names, and written under the oldest. So a new name changes no
 * stored bytes, and nodes from before and after it understand each other.
 *
 * <p>A name has letters, digits and any of {@code ._$-}.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface TypeName {
  /** The name, which no other type may have. */
  String value();

  /** The names that it has had, the oldest first. Only ever add to the end. */
  String[] formerly() default {};
}
