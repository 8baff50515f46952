/** The result files that nodes write, and the report and the page that are made from them. */
package dev.troupe.tidewire.report;
