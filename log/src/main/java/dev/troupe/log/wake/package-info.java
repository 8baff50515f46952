/** How a seat has the processes started whose reminders are due. */
package dev.troupe.log.wake;
