/** State that a kept process saves, and finds again wherever it starts next. */
package dev.troupe.log;
