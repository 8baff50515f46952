/**
 * OTP's behaviour, one test for each statement in {@code verify/otp.md}, whose number the test's
 * name begins with; and the races between those behaviours.
 */
package dev.troupe.process.conformance;
