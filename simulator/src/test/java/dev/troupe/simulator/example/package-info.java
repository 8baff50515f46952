/** What an application's own test looks like. It uses only the public API. */
package dev.troupe.simulator.example;
