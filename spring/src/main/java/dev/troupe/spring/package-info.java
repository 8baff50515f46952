/** Runs a node inside a Spring Boot application. See {@code docs/spring.md}. */
package dev.troupe.spring;
