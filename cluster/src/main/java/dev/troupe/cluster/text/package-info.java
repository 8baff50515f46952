/** Files that operators write: settings, secrets and certificates. */
package dev.troupe.cluster.text;
