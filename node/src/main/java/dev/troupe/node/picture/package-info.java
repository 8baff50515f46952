/** What the live picture of a cluster shows, for an application that draws it on its own page. */
package dev.troupe.node.picture;
