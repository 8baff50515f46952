/**
 * Runs a node inside a Spring Boot application. See {@code docs/spring.md}.
 *
 * <p>At a shutdown the node drains, and then the web server, the executors and the beans that
 * depend on the node stop. If one of Spring's executors is set to wait for its jobs, the node waits
 * for them as long. The {@code @Scheduled} methods of beans that depend on the node are then
 * cancelled, and if there were any, it waits for the executors once more. Only then does the node
 * close.
 *
 * <p>An unknown property under {@code troupe.} stops the start. A path may begin with {@code
 * file:}.
 */
package dev.troupe.spring;
