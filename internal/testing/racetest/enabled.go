//go:build race

package racetest

// Slowdown multiplies a timeout that only ends a hung test. The detector multiplies CPU time by about as much.
const Slowdown = 5
