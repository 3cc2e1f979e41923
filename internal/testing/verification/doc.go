// Package verification holds the tests that check the other tests: that they detect each of a list
// of protocol defects, and that docs/internals/verification.md names only tests that exist.
package verification
