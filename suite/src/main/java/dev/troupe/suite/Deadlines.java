package dev.troupe.suite;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a test that uses {@link Suite#deadline}, so that {@code bin/verify deadlines} runs it. It
 * runs in {@code bin/test} too.
 */
@Target({ElementType.TYPE, ElementType.METHOD})
@Retention(RetentionPolicy.RUNTIME)
public @interface Deadlines {}
