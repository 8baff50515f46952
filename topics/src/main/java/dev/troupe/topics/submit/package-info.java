/** The publishers' end: requests to publish, their receipts, and refusal under overload. */
package dev.troupe.topics.submit;
