/**
 * What a message may be made of. One description of each class, its {@link
 * dev.troupe.process.message.Shape}, serves the immutability check, the size estimate and the
 * codec.
 */
package dev.troupe.process.message;
