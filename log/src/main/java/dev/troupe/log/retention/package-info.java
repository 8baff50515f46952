/** What the nodes confirm to each other before a record is deleted: the time, and the limits. */
package dev.troupe.log.retention;
