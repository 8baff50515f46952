/** How nodes know that they belong together: certificates, and an authority to make them. */
package dev.troupe.cluster.security;
