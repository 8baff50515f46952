/**
 * State that belongs to the hold on a kept process's name, and not to the process. A topic is an
 * example: it must outlive the process's crashes and passivation, and follow it to another node.
 */
package dev.troupe.names.resource;
